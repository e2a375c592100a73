#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace skylease::fault_search {

/// Runs jobs in forked processes, so that a failed assertion or an endless loop ends one job only.
/// The calling process must have no other threads.
class ProcessPool {
 public:
  struct JobResult {
    std::uint64_t job_id = 0;
    bool succeeded = false;
    int signal_number = 0;  ///< The signal that ended the process, if any.
    double cpu_time_s = 0;
    std::string error_output;
  };

  /// `job` succeeds if it returns. It is ended after `cpu_limit_s` of processor time.
  void start_job(std::uint64_t job_id, int cpu_limit_s, const std::function<void()>& job);
  std::size_t get_running_count() const { return jobs_.size(); }
  /// Blocks until any job has ended.
  JobResult wait_for_job();

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };
  struct Job {
    std::uint64_t id = 0;
    std::unique_ptr<std::FILE, FileCloser> error_file;
  };

  std::map<pid_t, Job> jobs_;
};

}  // namespace skylease::fault_search
