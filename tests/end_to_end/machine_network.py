"""Cuts the paths between machines or delays their datagrams, without root.

`skylease fault cut` spares the radio and the launchers' connections, and `relay` the radio.
"""

import subprocess

from lasting_cluster import SUBNET
from test_takeover import NAMES

LIBRARY_SOURCE = r"""
#include <arpa/inet.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

struct Datagram {
  int socket;
  std::string bytes;
  sockaddr_in destination;
  Clock::time_point send_time;

  void send_now() const {
    syscall(SYS_sendto, socket, bytes.data(), bytes.size(), MSG_DONTWAIT, &destination,
            sizeof destination);
  }
};

struct DelayQueue {
  std::mutex mutex;
  std::condition_variable has_datagram;
  std::deque<Datagram> datagrams;

  void send_datagrams() {
    for (;;) {
      std::unique_lock lock(mutex);
      has_datagram.wait(lock, [&] { return !datagrams.empty(); });
      const Datagram datagram = std::move(datagrams.front());
      datagrams.pop_front();
      lock.unlock();
      std::this_thread::sleep_until(datagram.send_time);
      datagram.send_now();
    }
  }
};

// Each sending thread has a queue, which is never freed. A forked process needs a new one.
void delay_datagram(Datagram datagram) {
  thread_local DelayQueue* queue;
  thread_local pid_t owner;
  if (owner != getpid()) {
    owner = getpid();
    queue = new DelayQueue;
    std::thread(&DelayQueue::send_datagrams, queue).detach();
  }
  const std::lock_guard lock(queue->mutex);
  queue->datagrams.push_back(std::move(datagram));
  queue->has_datagram.notify_one();
}

// The last octets of the addresses of two machines.
struct Path {
  int source = 0;
  int destination = 0;

  bool is_cut() const {
    const auto file = CUT_PREFIX + std::to_string(source) + "-" + std::to_string(destination);
    return source != destination && access(file.c_str(), F_OK) == 0;
  }

  bool is_delayed() const {
    return DELAY_MS > 0 && (source == DISTANT_OCTET) != (destination == DISTANT_OCTET);
  }
};

Path get_path(int socket, const void* address) {
  const auto* const destination = static_cast<const sockaddr_in*>(address);
  if (!destination || destination->sin_family != AF_INET) return {};
  sockaddr_in source{};
  socklen_t length = sizeof source;
  getsockname(socket, reinterpret_cast<sockaddr*>(&source), &length);
  // An unbound socket belongs to the same machine as the bound ones of its process.
  static std::atomic<int> own_octet;
  if (source.sin_addr.s_addr != INADDR_ANY) own_octet = ntohl(source.sin_addr.s_addr) & 255;
  return {own_octet, static_cast<int>(ntohl(destination->sin_addr.s_addr) & 255)};
}

// Returns whether the datagram was dropped or queued.
bool intercept_datagram(int socket, const void* data, size_t size, const void* address) {
  const Path path = get_path(socket, address);
  if (path.is_cut()) return true;
  if (!path.is_delayed()) return false;
  delay_datagram({socket, std::string(static_cast<const char*>(data), size),
                  *static_cast<const sockaddr_in*>(address),
                  Clock::now() + std::chrono::milliseconds(DELAY_MS)});
  return true;
}

}  // namespace

extern "C" int connect(int socket, const sockaddr* address, socklen_t length) {
  if (!get_path(socket, address).is_cut()) return syscall(SYS_connect, socket, address, length);
  errno = EHOSTUNREACH;
  return -1;
}

extern "C" ssize_t sendto(int socket, const void* data, size_t size, int flags,
                          const sockaddr* address, socklen_t length) {
  if (intercept_datagram(socket, data, size, address)) return size;
  return syscall(SYS_sendto, socket, data, size, flags, address, length);
}

extern "C" ssize_t sendmsg(int socket, const msghdr* header, int flags) {
  const iovec* const buffer = header->msg_iov;
  if (header->msg_iovlen == 1 &&
      intercept_datagram(socket, buffer->iov_base, buffer->iov_len, header->msg_name)) {
    return buffer->iov_len;
  }
  return syscall(SYS_sendmsg, socket, header, flags);
}

// Sends only the first message.
extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned, int flags) {
  const ssize_t size = sendmsg(socket, &messages->msg_hdr, flags);
  messages->msg_len = size;
  return size < 0 ? -1 : 1;
}
"""
LAST_OCTETS = {name: 41 + index for index, name in enumerate(NAMES)}
ADDRESSES = {name: f"{SUBNET}.{octet}" for name, octet in LAST_OCTETS.items()}


class MachineNetwork:
    """Affects the processes that preload `library`. `victim` is `delay_ms` away, one way."""

    def __init__(self, directory, delay_ms=0):
        self.directory = directory
        self.library = directory / "machine_network.so"
        subprocess.run(
            ["c++", "-std=c++17", "-O1", "-shared", "-fPIC", "-pthread", f"-DDELAY_MS={delay_ms}",
             f'-DCUT_PREFIX="{directory}/cut-"', f"-DDISTANT_OCTET={LAST_OCTETS['victim']}",
             "-xc++", "-", "-o", self.library], input=LIBRARY_SOURCE, text=True, check=True)

    def cut_paths(self, name, peers=NAMES):
        """Drops all datagrams and new connections between the machine `name` and `peers`."""
        for peer in peers:
            for source, destination in (name, peer), (peer, name):
                (self.directory / f"cut-{LAST_OCTETS[source]}-{LAST_OCTETS[destination]}").touch()

    def heal_cuts(self):
        for path in self.directory.glob("cut-*"):
            path.unlink()
