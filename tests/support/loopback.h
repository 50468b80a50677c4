#pragma once

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <chrono>
#include <random>
#include <string>
#include <system_error>
#include <thread>
#include <vector>

#include "live/bundle.h"
#include "live/environment.h"
#include "live/receiver.h"
#include "node/envelope.h"

/// For tests that play one end of a loopback network.
namespace ranpool::test {

using Buffer = std::vector<std::uint8_t>;

/// An envelope, then a number, then zeros up to `size`.
inline Buffer numbered(const node::Envelope& envelope, std::uint32_t number, std::size_t size = 100) {
  Buffer bytes(size);
  node::write_envelope(envelope, bytes);
  WireWriter(&bytes[node::kEnvelopeBytes]).put(number);
  return bytes;
}

inline std::uint32_t number_in(Bytes messages) {
  std::uint32_t number = 0;
  WireReader(messages).get(number);
  return number;
}

// Under a sanitizer the tests stretch time four times as much, so this is the same air time.
#ifdef RANPOOL_SANITIZED
inline constexpr int kPatienceMs = 80'000;
#else
inline constexpr int kPatienceMs = 20'000;
#endif

/// False if it has not come true within the patience. That is counted in tries, so a stall of the host costs
/// one. A condition that is slow to ask still fails at half of the test's limit, with time to say why.
template <typename Condition>
bool eventually(Condition condition) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(3 * kPatienceMs);
  for (int tries = 0; tries < kPatienceMs; ++tries) {
    const bool is_last = std::chrono::steady_clock::now() > end;
    if (condition()) return true;
    if (is_last) break;
    live::sleep_for(millis(1));
  }
  return false;
}

/// Keeps every other test from that port until this process ends, also while the port's node is down. An
/// abstract socket's name is of the same network namespace as the port, and outlives no process.
inline bool reserve_port(std::uint16_t port) {
  sockaddr_un name{.sun_family = AF_UNIX, .sun_path = {}};
  ("ranpool-test-port-" + std::to_string(port)).copy(&name.sun_path[1], sizeof name.sun_path - 1);
  const int claim = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (claim < 0) throw std::system_error(errno, std::generic_category(), "socket");
  if (bind(claim, reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0) return true;
  const int error = errno;
  close(claim);
  if (error != EADDRINUSE) throw std::system_error(error, std::generic_category(), "bind");
  return false;
}

/// Below the ephemeral range, where a TCP connection could have the port that a node's metrics need.
inline live::Socket hold_port() {
  for (std::random_device random;;) {
    const auto port = static_cast<std::uint16_t>(11'000 + random() % 7000);
    if (!reserve_port(port)) continue;
    try {
      return live::Socket(live::Address{.port = port});
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
}

/// Keeps all that reaches a socket.
class Listener {
 public:
  struct Heard {
    Buffer datagram;
    live::WallNanos arrived;
    std::uint32_t number() const { return number_in(Bytes(datagram).subspan(node::kEnvelopeBytes)); }
  };

  Listener() {
    for (int i = 0; i < live::Receiver::kBatch; ++i) {
      receiver_.set_buffer(i, &buffers_[i * live::Receiver::kBufferBytes]);
    }
  }

  /// Returns how many datagrams there have been.
  std::size_t listen() {
    for (int count = receiver_.receive(); count > 0; count = receiver_.receive()) {
      packets += count;
      for (int i = 0; i < count; ++i) {
        receiver_.unpack(i, [&](Bytes packet) {
          live::for_each_datagram(packet, [&](Bytes datagram) {
            heard.push_back({Buffer(datagram.begin(), datagram.end()), receiver_.arrival(i)});
          });
        });
      }
    }
    return heard.size();
  }
  bool hears(std::size_t count) {
    return eventually([&] { return listen() >= count; });
  }

  live::Socket socket;
  std::vector<Heard> heard;
  int packets = 0;

 private:
  Buffer buffers_ = Buffer(live::Receiver::kBatch * live::Receiver::kBufferBytes);
  live::Receiver receiver_{socket};
};

/// Calls `runtime.run` on a thread, until it is destroyed.
class Running {
 public:
  template <typename Runtime>
  Running(Runtime& runtime, const live::Timebase& timebase)
      : thread_([this, &runtime, timebase] { runtime.run(timebase, stop_); }) {}
  ~Running() { stop_ = true; }

 private:
  std::atomic<bool> stop_ = false;
  std::jthread thread_;
};

}  // namespace ranpool::test
