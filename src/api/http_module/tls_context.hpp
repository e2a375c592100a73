#pragma once

#include <boost/asio/ssl/context.hpp>
#include <mutex>
#include <thread>

#include "api/http_module.hpp"

namespace skylease::api {

/// The server's certificate and key. A thread of its own follows their files, so that a renewal
/// needs no restart and a slow disk delays no request.
class TlsContext {
 public:
  /// Throws `std::runtime_error`, which names the file, unless both are valid and match.
  explicit TlsContext(TlsFiles files);

  /// Returns the last valid version, for a new connection.
  std::shared_ptr<boost::asio::ssl::context> get_context() const;

 private:
  void follow_files(const std::stop_token& stop);
  /// Does nothing if the files are unchanged.
  void load_files();

  TlsFiles files_;
  std::pair<std::string, std::string> contents_;  ///< Of the last attempt.
  mutable std::mutex mutex_;
  std::shared_ptr<boost::asio::ssl::context> context_;
  std::jthread thread_;
};

}  // namespace skylease::api
