#include "runtime/node/background_logging.hpp"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace skylease::runtime {
namespace {

/// spdlog's asynchronous logger would add another thread to each of thousands of processes.
class ForwardingSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  ForwardingSink(TaskThread& thread, spdlog::sink_ptr destination)
      : thread_(thread), destination_(std::move(destination)) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    thread_.submit_task(sizeof(spdlog::details::log_msg_buffer) + message.payload.size(),
                        [sink = destination_, copy = spdlog::details::log_msg_buffer(message)] {
                          sink->log(copy);
                        });
  }
  void flush_() override {}

  TaskThread& thread_;
  spdlog::sink_ptr destination_;
};

spdlog::sink_ptr& get_default_sink() { return spdlog::default_logger_raw()->sinks().front(); }

}  // namespace

BackgroundLogging::BackgroundLogging(TaskThread& thread) : original_sink_(get_default_sink()) {
  get_default_sink() = std::make_shared<ForwardingSink>(thread, original_sink_);
}

BackgroundLogging::~BackgroundLogging() { get_default_sink() = original_sink_; }

}  // namespace skylease::runtime
