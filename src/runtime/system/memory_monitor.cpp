#include "runtime/system/memory_monitor.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace skylease::runtime {
namespace {

// Both functions return 0 for a process that has exited.

std::uint64_t read_anonymous_kib(pid_t pid) {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::uint64_t file_backed_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_pages >> resident_pages >>
      file_backed_pages;
  return (resident_pages - file_backed_pages) * ::getpagesize() / 1024;
}

std::uint64_t read_file_backed_kib(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));
  std::uint64_t size_kib = 0;
  for (std::string word; file >> word;) {
    if (word == "Pss_File:") file >> size_kib;
  }
  return size_kib;
}

}  // namespace

void MemoryMonitor::start_sample(std::vector<pid_t> pids) {
  if (sample_.valid() && sample_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    return;
  }
  sample_ = std::async(std::launch::async, [this, pids = std::move(pids)] { take_sample(pids); });
}

double MemoryMonitor::get_peak_mib() {
  if (sample_.valid()) sample_.get();
  return peak_kib_ / 1024.0;
}

double MemoryMonitor::take_peak_mib() {
  const double peak_mib = get_peak_mib();
  peak_kib_ = 0;
  return peak_mib;
}

void MemoryMonitor::take_sample(const std::vector<pid_t>& pids) {
  std::uint64_t total_kib = 0;
  for (const pid_t pid : pids) {
    const auto [entry, is_new] = file_backed_kib_.try_emplace(pid);
    if (is_new) entry->second = read_file_backed_kib(pid);
    total_kib += entry->second + read_anonymous_kib(pid);
  }
  peak_kib_ = std::max(peak_kib_, total_kib);
}

}  // namespace skylease::runtime
