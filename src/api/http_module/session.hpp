#pragma once

#include <boost/asio/ssl/context.hpp>
#include <mutex>

#include "api/http_module/connection_table.hpp"
#include "api/worker_pool.hpp"

namespace skylease::api {

/// Passes results from any thread to the I/O thread. Responders hold it, and can outlive the
/// server.
struct CompletionQueue {
  std::mutex mutex;
  std::optional<boost::asio::any_io_executor> executor;  ///< Empty once the server has stopped.
};

/// What the sessions of one server share.
struct SessionContext {
  HttpHandler handler;
  ConnectionTable connections;
  std::shared_ptr<CompletionQueue> completions = std::make_shared<CompletionQueue>();
  /// Runs `HttpResponse::read_chunk`. Streams of an outdated deployment overlap with new ones.
  WorkerPool stream_workers{2 * max_stream_count};
};

/// Serves the requests of a new connection in order, on the executor of `socket`. Without
/// `tls_context`, they are plain HTTP.
void start_session(SessionContext& context, boost::asio::ip::tcp::socket socket,
                   std::shared_ptr<boost::asio::ssl::context> tls_context);

}  // namespace skylease::api
