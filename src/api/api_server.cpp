#include "api/api_server.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include "api/http_module.hpp"
#include "api/routes.hpp"
#include "api/run_verdict.hpp"
#include "core/errors.hpp"
#include "history/file_io.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/system/child_process.hpp"

namespace skylease::api {
namespace {

namespace fs = std::filesystem;

/// They only parse changes and format their results.
constexpr std::size_t terminal_worker_count = 4;

std::string make_authority(const std::string& address, std::uint16_t port) {
  if (address == "0.0.0.0" || address.empty()) return make_authority("127.0.0.1", port);
  if (address == "::") return make_authority("::1", port);
  const bool is_ipv6 = address.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + address + "]" : address, port);
}

/// Raises the limit of open files for the connections, and leaves at least half of the free
/// descriptors to the launcher.
HttpLimits reserve_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t open_count = std::distance(fs::directory_iterator("/proc/self/fd"), {});
  HttpLimits limits;
  limits.connection_count = std::min(limits.connection_count, (limit.rlim_max - open_count) / 2);
  runtime::require_open_file_limit(
      std::min(limit.rlim_max, limit.rlim_cur + 2 * limits.connection_count));
  return limits;
}

/// The routes and caches for one version of the deployment.
struct Service {
  Service(const std::shared_ptr<runtime::ClusterControl>& control, const TokenStore& tokens,
          WorkerPool& terminal_workers, LauncherStatistics& statistics, RouteWorkers& workers,
          const fs::path& directory, bool is_lasting_host, RunVerdict* verdict)
      : view(control, statistics), router(tokens, workers) {
    router.add_async_route("GET", "/healthz",
                           [](const RouteRequest&, const HttpResponder& respond) {
                             respond(make_json_response({{"status", "ok"}}));
                           },
                           {.needs_token = false});
    router.add_route("GET", "/v1", [this](const RouteRequest&) {
      return make_json_response(router.list_routes());
    });
    for (const auto add_routes : {add_network_routes, add_status_routes, add_access_node_routes,
                                  add_listing_routes, add_metrics_routes}) {
      add_routes(router, view);
    }
    add_booking_routes(router, view);
    add_fault_routes(router, view, is_lasting_host ? directory : fs::path());
    add_session_routes(router, view, tokens, verdict);
    add_outside_host_routes(router, view, directory);
    add_usage_routes(router, view, directory);
    add_terminal_routes(router, view, terminal_workers);
  }

  ClusterView view;
  Router router;
};

class ApiServer {
 public:
  /// Binds the port.
  ApiServer(const fs::path& output_directory, const ApiOptions& options);
  ApiServer(const ApiServer&) = delete;
  ApiServer& operator=(const ApiServer&) = delete;
  ~ApiServer();

  /// `is_lasting_host` is true for `up` with `--host`.
  void start_serving(const std::shared_ptr<runtime::ClusterControl>& control, bool is_lasting_host);
  fs::path rotate_token(bool is_read_only, Duration grace_period);
  /// Call before `start_serving`.
  RunVerdict& enable_verdict() { return verdict_.emplace(); }

 private:
  void handle_request(HttpRequest request, HttpResponder respond);
  void bind_stream(HttpResponse& response, const std::shared_ptr<Service>& service,
                   const std::string& authorization) const;
  void enable_tls(const ApiOptions& options);
  void publish_endpoint();

  fs::path directory_;
  TokenStore tokens_;
  bool prints_token_;
  bool is_lasting_host_ = false;
  std::string url_;
  fs::path certificate_path_;
  std::vector<fs::path> created_paths_;
  std::shared_ptr<runtime::ClusterControl> control_;
  std::optional<LauncherStatistics> statistics_;
  std::optional<RunVerdict> verdict_;
  std::shared_ptr<Service> service_;  ///< Belongs to the I/O thread.
  RouteWorkers workers_;
  WorkerPool terminal_workers_{terminal_worker_count};
  /// Last, so that its threads end before what they use is destroyed.
  std::unique_ptr<HttpServer> server_ = get_http_module().make_server();
};

ApiServer::ApiServer(const fs::path& output_directory, const ApiOptions& options)
    : directory_(fs::current_path() / output_directory),
      tokens_(directory_, options.token_file, options.read_token_file),
      prints_token_(options.prints_token) {
  const std::optional<std::uint16_t> port = server_->bind_port(options.address, options.port);
  if (!port) {
    throw InputError(
        fmt::format("cannot listen on --http-address {} --http-port {}; the port is in use or "
                    "privileged, or the address is not local",
                    options.address, options.port));
  }
  if (!options.tls_certificate_file.empty()) enable_tls(options);
  url_ =
      (certificate_path_.empty() ? "http://" : "https://") + make_authority(options.address, *port);
}

void ApiServer::enable_tls(const ApiOptions& options) try {
  runtime::read_secret_file(options.tls_key_file, "--tls-key");
  certificate_path_ = fs::absolute(options.tls_certificate_file);
  server_->enable_tls({certificate_path_, fs::absolute(options.tls_key_file),
                       [](const std::string& text) { runtime::print_line("warning: " + text); }});
} catch (const std::runtime_error& error) {
  throw InputError(error.what());
}

ApiServer::~ApiServer() {
  if (verdict_) verdict_->finish_run();
  std::error_code ignored;
  for (const fs::path& path : created_paths_) fs::remove(path, ignored);
}

void ApiServer::start_serving(const std::shared_ptr<runtime::ClusterControl>& control,
                              bool is_lasting_host) {
  control_ = control;
  is_lasting_host_ = is_lasting_host;
  statistics_.emplace(control->get_time());
  server_->start_serving(std::bind_front(&ApiServer::handle_request, this), reserve_descriptors());
  publish_endpoint();
}

fs::path ApiServer::rotate_token(bool is_read_only, Duration grace_period) {
  const Access access = is_read_only ? Access::read_only : Access::full;
  tokens_.rotate_token(access, grace_period);
  return tokens_.get_path(access);
}

void ApiServer::handle_request(HttpRequest request, HttpResponder respond) {
  if (!service_ || service_->view.is_outdated())
    service_ =
        std::make_shared<Service>(control_, tokens_, terminal_workers_, *statistics_, workers_,
                                  directory_, is_lasting_host_, verdict_ ? &*verdict_ : nullptr);
  // A pending request refers to its service, and so keeps it alive.
  const HttpResponder complete_request =
      [this, service = service_, respond = std::move(respond),
       authorization = request.get_header("authorization")](HttpResponse response) {
        if (response.read_chunk) bind_stream(response, service, authorization);
        respond(std::move(response));
      };
  service_->router.handle_request(std::move(request), complete_request);
}

/// Makes the stream keep `service` alive, and end with its token.
void ApiServer::bind_stream(HttpResponse& response, const std::shared_ptr<Service>& service,
                            const std::string& authorization) const {
  response.read_chunk =
      [this, authorization, stream = std::pair(service, response.read_chunk), has_ended = false](
          const DisconnectWaiter& wait_for_disconnect) mutable -> std::optional<std::string> {
    if (has_ended) return std::nullopt;
    if (tokens_.find_permission(authorization)) return stream.second(wait_for_disconnect);
    has_ended = true;
    return make_error_response(HttpStatus::unauthorized, "the token of this stream has expired")
        .body;
  };
}

void ApiServer::publish_endpoint() {
  created_paths_ = tokens_.write_generated_files();
  const std::string token_path = tokens_.get_path(Access::full);
  // Clients poll for this file, and must not read a part of it.
  const fs::path temporary_path = directory_ / "api.json.tmp";
  history::write_file(
      temporary_path,
      serialize_json({{"version", 1},
                      {"url", url_},
                      {"certificate_file",
                       certificate_path_.empty() ? Json() : Json(certificate_path_.string())},
                      {"token_file", token_path},
                      {"read_token_file", tokens_.get_path(Access::read_only).string()}}));
  fs::rename(temporary_path, created_paths_.emplace_back(directory_ / "api.json"));

  const std::string fragment =
      prints_token_ ? "#token=" + tokens_.get_token(Access::full).get_text() : "";
  runtime::print_line(fmt::format("dashboard: {}/{} (token in {})", url_, fragment, token_path));
}

}  // namespace

void check_api_options(const fs::path& output_directory, const ApiOptions& options) {
  if (options.is_disabled) return;
  const ApiServer server(output_directory, options);
}

runtime::LaunchResult launch_with_api(const Deployment& deployment, runtime::LaunchOptions launch,
                                      const ApiOptions& options, const RunChecker& check_run) {
  if (options.is_disabled) {
    runtime::LaunchResult result = runtime::launch_cluster(deployment, launch);
    if (check_run) check_run(result);
    return result;
  }
  ApiServer server(launch.output_directory, options);
  RunVerdict* const verdict = check_run ? &server.enable_verdict() : nullptr;
  launch.rotate_token = std::bind_front(&ApiServer::rotate_token, &server);
  launch.start_handler = [&server, is_lasting_host = launch.state && launch.host,
                          next_handler = launch.start_handler](const auto& control) {
    server.start_serving(control, is_lasting_host);
    if (next_handler) next_handler(control);
  };
  runtime::LaunchResult result = runtime::launch_cluster(deployment, launch);
  if (verdict) verdict->run_check([&] { return check_run(result); });
  return result;
}

}  // namespace skylease::api
