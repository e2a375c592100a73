#include "fault_search/process_pool.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <system_error>

namespace skylease::fault_search {
namespace {

/// A job is short, so memory that it returns to the kernel only costs it further page faults.
constexpr int max_retained_heap_bytes = 32 << 20;

template <typename Result>
Result check_system_call(Result result, const char* name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return result;
}

[[noreturn]] void run_job(int error_descriptor, rlim_t cpu_limit_s,
                          const std::function<void()>& job) {
  bool succeeded = false;
  try {
    check_system_call(dup2(error_descriptor, STDERR_FILENO), "dup2");
    const rlimit cpu_limit{cpu_limit_s, cpu_limit_s + 1};
    check_system_call(setrlimit(RLIMIT_CPU, &cpu_limit), "setrlimit");
    const rlimit core_limit{0, 0};
    check_system_call(setrlimit(RLIMIT_CORE, &core_limit), "setrlimit");
    mallopt(M_TRIM_THRESHOLD, max_retained_heap_bytes);
    mallopt(M_MMAP_THRESHOLD, max_retained_heap_bytes);
    job();
    succeeded = true;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
  _exit(succeeded ? 0 : 1);
}

}  // namespace

void ProcessPool::start_job(std::uint64_t job_id, int cpu_limit_s,
                            const std::function<void()>& job) {
  const int descriptor = check_system_call(memfd_create("error_output", 0), "memfd_create");
  const pid_t process_id = check_system_call(fork(), "fork");
  if (process_id == 0) {
    run_job(descriptor, cpu_limit_s, job);
  }
  jobs_[process_id].id = job_id;
  jobs_[process_id].error_file.reset(fdopen(descriptor, "r"));
}

ProcessPool::JobResult ProcessPool::wait_for_job() {
  int status = 0;
  rusage usage{};
  const pid_t process_id = check_system_call(wait4(-1, &status, 0, &usage), "wait4");
  const Job job = std::move(jobs_.extract(process_id).mapped());

  const int descriptor = fileno(job.error_file.get());
  std::string output(check_system_call(lseek(descriptor, 0, SEEK_END), "lseek"), '\0');
  output.resize(check_system_call(pread(descriptor, output.data(), output.size(), 0), "pread"));
  return {.job_id = job.id,
          .succeeded = WIFEXITED(status) && WEXITSTATUS(status) == 0,
          .signal_number = WIFSIGNALED(status) ? WTERMSIG(status) : 0,
          .cpu_time_s = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
                        (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6,
          .error_output = std::move(output)};
}

}  // namespace skylease::fault_search
