#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace ranpool::node {

// Name, and what it counts. Gauges say "now".
#define RANPOOL_COUNTERS(X)                                                                            \
  X(datagrams_in, "datagrams received")                                                                \
  X(datagrams_out, "datagrams sent")                                                                   \
  X(bytes_out, "bytes sent")                                                                           \
  X(unsent_datagrams, "datagrams that the kernel refused to send, once for each address")              \
  X(rejected_datagrams, "datagrams with a wrong keyed check, or meant for another node")               \
  X(mismatched_datagrams, "datagrams from a node with other settings or another version")              \
  X(replayed_datagrams, "datagrams far older than the newest from their sender")                       \
  X(bad_messages, "messages that were malformed or impossible")                                        \
  X(lives_raised, "times a peer had known its incarnation number before, and it took the next")        \
  X(rx_on_time, "sample datagrams that came in their window")                                          \
  X(rx_early, "sample datagrams that came before their window")                                        \
  X(rx_late, "sample datagrams that came after their window")                                          \
  X(acked, "site: attempts acknowledged")                                                              \
  X(failed, "site: attempts decoded in time that did not pass")                                        \
  X(refused, "site: attempts refused")                                                                 \
  X(missed, "site: attempts with no verdict by the deadline")                                          \
  X(missed_no_grant, "site: missed attempts that no server admitted or refused")                       \
  X(missed_unsent, "site: missed attempts whose samples the site did not send in time")                \
  X(missed_no_verdict, "site: missed attempts whose samples were sent")                                \
  X(slots_aired, "site: downlink slots transmitted")                                                   \
  X(pair_changes, "site: changes of owner or standby")                                                 \
  X(joining, "site: 1 if it waits for its upper node to welcome it now")                               \
  X(kept_bytes, "site: memory that holds the third copy now")                                          \
  X(unsafe_users, "site: users with acknowledged blocks that the application has not synced, now")     \
  X(refused_kept, "site: attempts refused because the kept memory was full")                           \
  X(attempts_not_kept, "site: attempts sent with no room for their third copy")                        \
  X(code_blocks_in_flight, "server: code blocks it admitted, with samples and no result, now")         \
  X(code_blocks_decoded, "server: code blocks of finished decodings")                                  \
  X(hedged_blocks, "server: blocks decoded in place of the partner")                                   \
  X(hedged_downlink, "server: downlink slots encoded in place of the partner")                         \
  X(shared_blocks, "server: blocks admitted for a busy partner")                                       \
  X(link_cuts, "server: times it cut its share of the link for a standing queue")                      \
  X(refused_link, "server: blocks refused for link bytes")                                             \
  X(refused_cores, "server: blocks refused for core time")                                             \
  X(refused_memory, "server: blocks refused for held memory")                                          \
  X(refused_alone, "server: blocks refused since no other server could hold a copy")                   \
  X(downlink_shed, "server or upper: downlink slots left blank at admission")                          \
  X(suspicions, "server: times a partner fell silent")                                                 \
  X(repair_bytes, "server: bytes of soft state sent to a partner")                                     \
  X(redecoded_blocks, "server: blocks decoded again from the samples that a site kept")                \
  X(held_blocks, "server or upper: blocks held now")                                                   \
  X(held_bytes, "server or upper: bytes held now")                                                     \
  X(single_copy_blocks, "server: blocks held with no known second copy, now")                          \
  X(spooled_blocks, "server: blocks taken for the disk spool")                                         \
  X(spool_writes, "server: writes to the spool that were synced")                                      \
  X(spool_errors, "server or upper: writes, syncs or removals on its disk that failed")                \
  X(spool_bytes, "server: the size of its spool now")                                                  \
  X(spool_lag_ns, "server: how long a block has been due for the spool and not synced, now")           \
  X(spool_overdue_ns, "server: time in which a block older than the spool's bound was not synced")     \
  X(spool_restored_blocks, "server: blocks read back from the spool at a start")                       \
  X(spool_torn_files, "server: spool files that ended in a torn or damaged record")                    \
  X(spool_foreign_files, "server: spool files that it cannot use and leaves alone, now")               \
  X(history_bytes, "the size of its history on the disk now")                                          \
  X(history_dropped_bytes, "history that was not kept, because its disk was full or failing")          \
  X(state_unsaved, "1 if its state folder had no room, so that a crash is as a reboot now")            \
  X(out_of_memory, "work dropped because the node's arena was full")                                   \
  X(draining, "server or site: 1 if it is handing over its work now")                                  \
  X(out_of_service, "server or site: 1 if it has drained and can be stopped now")                      \
  X(map_version, "the version of the pool map that the node follows now")                              \
  X(map_unreachable, "1 if the pool map cannot be read or written now")                                \
  X(clock_offset_ns, "how far the host's clock is ahead of its peers', in nanoseconds, now")           \
  X(clock_correction_ns, "server or upper: what it adds to the host's clock, in nanoseconds, now")     \
  X(delivered, "upper: blocks delivered")                                                              \
  X(delivered_bytes, "upper: bytes delivered")                                                         \
  X(delivered_in_doubt, "upper: blocks delivered whose ACK nobody can vouch for")                      \
  X(unsynced_blocks, "upper: blocks, gaps and ends that the application has not synced, now")          \
  X(gaps, "upper: gaps of known length named to the application")                                      \
  X(lost_blocks, "upper: acknowledged blocks named to the application as lost")                        \
  X(users_cut_short, "upper: users whose last blocks may have been lost")                              \
  X(downlink_rejected, "upper: downlink slots left blank because the application's blocks were wrong") \
  X(users_ended, "upper: users that the application has been told have ended")                         \
  X(turn_ns, "server: the part of overhead_ns that was its shards' own turns")                         \
  X(orphaned_users, "upper: users that have lost their site and not ended yet, now")                   \
  X(overhead_ns, "runtime: the part of a server's busy time that was not jobs")                        \
  X(stalls, "runtime: times the node ran over 250 us behind its schedule")                             \
  X(stalled_ns, "runtime: the length of those times, in air nanoseconds")                              \
  X(busy_ns, "runtime: core time that was not idle polling, in wall nanoseconds")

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
                                            Counter::held_bytes, Counter::single_copy_blocks};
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
