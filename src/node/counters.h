#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "node/counters/custody.h"
#include "node/counters/operations.h"
#include "node/counters/runtime.h"
#include "node/counters/slots.h"
#include "node/counters/transport.h"

namespace ranpool::node {

// Name, and what it counts. Gauges say "now".
#define RANPOOL_COUNTERS(X)      \
  RANPOOL_TRANSPORT_COUNTERS(X)  \
  RANPOOL_SLOTS_COUNTERS(X)      \
  RANPOOL_CUSTODY_COUNTERS(X)    \
  RANPOOL_OPERATIONS_COUNTERS(X) \
  RANPOOL_RUNTIME_COUNTERS(X)

enum class Counter : std::uint8_t {
#define RANPOOL_COUNTER_NAME(name, help) name,
  RANPOOL_COUNTERS(RANPOOL_COUNTER_NAME)
#undef RANPOOL_COUNTER_NAME
};

struct CounterInfo {
  std::string_view name;
  std::string_view help;

  constexpr bool is_gauge() const { return help.ends_with(" now"); }
};

inline constexpr std::array kCounterInfo = {
#define RANPOOL_COUNTER_INFO(name, help) CounterInfo{#name, help},
    RANPOOL_COUNTERS(RANPOOL_COUNTER_INFO)
#undef RANPOOL_COUNTER_INFO
};

/// A datagram that was dropped for the sender's settings or version.
struct Mismatch {
  NodeId sender;
  std::uint32_t fingerprint = 0;
};

/// One writer at a time for each counter, and any readers. Valid as zeroed shared memory.
class Counters {
 public:
  std::int64_t get(Counter counter) const { return values_[index(counter)].load(std::memory_order_relaxed); }
  void set(Counter counter, std::int64_t value) {
    values_[index(counter)].store(value, std::memory_order_relaxed);
  }
  void add(Counter counter, std::int64_t amount = 1) { set(counter, get(counter) + amount); }

  /// Any threads may call it at once.
  void add_shared(Counter counter, std::int64_t amount) {
    values_[index(counter)].fetch_add(amount, std::memory_order_relaxed);
  }

  /// The counters outlive a crash, but what these gauges describe does not.
  static constexpr std::array kOfOneLife = {Counter::code_blocks_in_flight, Counter::held_blocks,
                                            Counter::held_bytes, Counter::single_copy_blocks,
                                            Counter::sites_unleased};
  void end_life() {
    for (const Counter gauge : kOfOneLife) set(gauge, 0);
  }

  void set_last_mismatch(Mismatch mismatch) {
    last_mismatch_.store(std::uint64_t{mismatch.sender.raw()} << 32 | mismatch.fingerprint);
  }
  void add_mismatch(Mismatch mismatch) {
    set_last_mismatch(mismatch);
    add(Counter::mismatched_datagrams);
  }
  /// Only once `mismatched_datagrams` is above 0.
  Mismatch last_mismatch() const {
    const std::uint64_t both = last_mismatch_.load();
    return {NodeId::from_raw(static_cast<std::uint16_t>(both >> 32)), static_cast<std::uint32_t>(both)};
  }

  /// Unlike the rest, any threads may call it at once. `error` is an errno.
  void add_unsent(std::int64_t datagrams, int error) {
    last_send_error_.store(error);
    values_[index(Counter::unsent_datagrams)].fetch_add(datagrams);
  }
  /// Only once `unsent_datagrams` is above 0.
  int last_send_error() const { return last_send_error_.load(); }

 private:
  static constexpr std::size_t index(Counter counter) { return static_cast<std::size_t>(counter); }
  std::array<std::atomic<std::int64_t>, kCounterInfo.size()> values_{};
  std::atomic<std::uint64_t> last_mismatch_ = 0;
  std::atomic<int> last_send_error_ = 0;
};

}  // namespace ranpool::node
