#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "live/port.h"
#include "live/routes.h"
#include "node/counters.h"
#include "node/held_keys.h"
#include "node/nonces.h"

namespace ranpool::live {

/// What a runtime needs of its process.
struct Environment {
  node::Counters* counters = nullptr;  ///< its first node's, which count what the kernel refuses to send
  node::HeldKeys keys;
  /// A CPU of its own for each thread, which then polls. With none, threads sleep and go anywhere.
  std::vector<int> cpus;
  /// One for each of a server's queues, and otherwise one.
  std::vector<Port*> ports = {};
  std::shared_ptr<node::NonceSource> nonces = std::make_shared<node::NonceSource>();
  /// Of its settings, to tell a node of another pool from damage.
  std::optional<std::uint32_t> fingerprint = {};

  bool polls() const { return !cpus.empty(); }
};

/// Pins the calling thread to `cpus[index]`, or if there are none makes its sleeps end promptly.
void settle_thread(const std::vector<int>& cpus, std::size_t index, const Timebase& timebase);

/// A sleeping thread looks at its stop flag at least this often.
inline constexpr WallNanos kLongestSleep = kWallSecond / 5;

}  // namespace ranpool::live
