// The routes that enrol terminal hosts outside the cluster. See journal/outside-hosts.md.
#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/terminal_changes.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "terminal_transport/enrolment.hpp"

namespace skylease::api {
namespace {

namespace fs = std::filesystem;

wire::HostAnswer commit_change(ClusterView& view, const HttpRequest& request,
                               wire::TerminalChange change) {
  const auto result = std::make_shared<std::promise<wire::HostAnswer>>();
  send_changes(view, request, {std::move(change)}, [result](std::vector<wire::HostAnswer> results) {
    result->set_value(std::move(results.front()));
  });
  return result->get_future().get();
}

/// The enrolment is in the host's first row, which is deleted and so is no terminal.
HttpResponse enrol_host(ClusterView& view, const fs::path& directory, const RouteRequest& request) {
  const Network& network = view.get_network();
  if (network.customer_host_count == 0)
    throw HttpError(HttpStatus::conflict, "the run has no --customer-hosts");
  const toml::table keys = parse_request_body(request.body, {});
  const input::TableReader body(keys, "", {});
  body.check_keys({"address"});
  body.require_keys({"address"});
  terminal::Enrolment enrolment{
      .address = terminal::parse_endpoint(body.read_string("address").value(), "address")};
  enrolment.key = terminal::draw_private_key();
  const wire::ClusterConfig config = runtime::ClusterDirectory(directory).read_config();

  wire::TerminalChange change;
  change.set_deletes_terminal(true);
  change.mutable_enrolment()->set_key(
      terminal::encode_stored_key(terminal::compute_public_key(enrolment.key)));
  change.mutable_enrolment()->set_ipv4_address(enrolment.address.ipv4_address);
  change.mutable_enrolment()->set_port(enrolment.address.port);
  if (request.path_parameters.contains("host")) {
    change.set_user(
        network.get_first_user(request.get_index("host", network.get_terminal_host_count())));
    if (change.user() < network.user_count)
      throw HttpError(HttpStatus::not_found, "the terminal host is not an outside host");
  } else {
    wire::UserInterval& customers = *change.mutable_creation()->add_populations();
    customers.set_first_user(network.user_count);
    customers.set_end_user(network.get_end_user());
    change.mutable_position();
  }
  const wire::HostAnswer result = commit_change(view, request, change);
  if (result.error() != wire::HostAnswer::NONE)
    return make_json_response(describe_change_error(result), get_error_status(result));

  enrolment.host = network.get_terminal_host(to_id<UserId>(result.snapshots(0).user()));
  for (std::uint32_t index = 0; index < network.get_instance_count(enrolment.host); ++index) {
    const auto relay = runtime::find_endpoint(config, get_instance_address(enrolment.host, index));
    if (relay && relay->port != 0) enrolment.relays.push_back({relay->ipv4_address, relay->port});
  }
  return {.status = change.has_creation() ? HttpStatus::created : HttpStatus::ok,
          .body = terminal::serialize_enrolment(enrolment)};
}

}  // namespace

void add_outside_host_routes(Router& router, ClusterView& view, const fs::path& directory) {
  const Router::Handler handler = std::bind_front(enrol_host, std::ref(view), directory);
  router.add_route("POST", "/v1/outside-hosts", handler);
  router.add_route("PUT", "/v1/outside-hosts/{host}", handler);
}

}  // namespace skylease::api
