#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rig/check/histogram.h"

/// What the checker finds. Each thread fills its own Findings, and merging them in any order gives one
/// result.
namespace ranpool::rig {

/// Promises 1 to 4, and progress, which is not a promise. Promise 5 is a share, and has no single violation.
enum class Rule : std::uint8_t { kOneOutcome, kTwoCopies, kInOrder, kDownlink, kProgress };
inline constexpr std::array<std::string_view, 5> kRuleNames = {"one_outcome", "two_copies", "in_order",
                                                               "downlink", "stuck_users"};

struct BlockId {
  UserId user = 0;
  Seq seq = 0;
  auto operator<=>(const BlockId&) const = default;
};

struct Violation {
  Nanos t = 0;
  CarrierId carrier = 0;
  std::optional<BlockId> block;  ///< empty for a downlink slot
  Slot slot = 0;                 ///< of a downlink slot
  std::string what;
  std::vector<std::string> events;  ///< all that was recorded of the block or slot, as JSON lines
};

/// Counts the violations of one rule, and keeps the earliest few.
class Violations {
 public:
  static constexpr std::size_t kKept = 5;

  void add(Violation violation);
  void merge(const Violations& other);
  std::uint64_t count() const { return count_; }
  std::vector<Violation>& first() { return first_; }
  const std::vector<Violation>& first() const { return first_; }

 private:
  void keep(Violation violation);

  std::uint64_t count_ = 0;
  std::vector<Violation> first_;
};

/// Why a slot was probably missed. The first that applies is blamed.
enum class Cause : std::uint8_t {
  kRig,
  kSiteDown,
  kClock,
  kLink,
  kServerDown,
  kServerStall,
  kNoGrant,
  kPool
};
inline constexpr std::array<std::string_view, 8> kCauseNames = {
    "rig", "site_down", "clock", "link", "server_down", "server_stall", "no_grant", "pool"};

/// Why a downlink slot was probably blank, as far as the history tells. The first that applies is blamed.
enum class BlankCause : std::uint8_t { kOutage, kRig, kLink, kServerStall, kServerLate };
inline constexpr std::array<std::string_view, 5> kBlankCauseNames = {"outage", "rig", "link", "server_stall",
                                                                     "server_late"};

/// Sums over some carrier-slots.
class Sums {
 public:
  enum Field : std::uint8_t {
    kAcked,  // these four are in the order of history::End
    kFailed,
    kRefused,
    kMissed,
    kCodeBlocks,  ///< of admitted attempts
    kPrbs,
    kRefusedPrbs,
    kMissedPrbs,
    kUnansweredPrbs,  ///< of the missed ones: no server admitted or refused them
    kFirstOfferPrbs,
    kFirstTries,  ///< that were decoded in time, as are the second tries
    kFirstTryFailures,
    kSecondTries,
    kSecondTrySuccesses,
    kAdmittedBytes,  ///< that a server granted
    kAckedBytes,
    kUsefulNanos,  ///< the cost table's time for the attempts that were decoded in time
    kSlotsAdmitted,
    kSlotsOnTime,
    kSlotsRigLate,
    kSlotsHitByFaults,  ///< these two and LossySlots part the missed slots that have an excuse
    kSlotsOnlyRigLate,
    kDownlinkSlots,
    kDownlinkBlank,
    kDownlinkBytes,  ///< that went on the air
    kFields
  };

  std::uint64_t& operator[](Field field) { return sums_[field]; }
  std::uint64_t operator[](Field field) const { return sums_[field]; }
  std::uint64_t attempts() const { return sums_[kAcked] + sums_[kFailed] + sums_[kRefused] + sums_[kMissed]; }
  void merge(const Sums& other) {
    for (std::size_t i = 0; i < sums_.size(); ++i) sums_[i] += other.sums_[i];
  }

 private:
  std::array<std::uint64_t, kFields> sums_{};
};

/// One server kill. Blocks in flight are code blocks; soft buffers are transport blocks.
struct FailoverFindings {
  /// The timeline's step, and its length in steps. The last step takes all that is later.
  static constexpr Nanos kStep = micros(10);
  static constexpr std::size_t kSteps = 300;

  std::uint64_t in_flight = 0;
  std::uint64_t on_time = 0;
  std::uint64_t queued = 0;
  std::uint64_t never_queued = 0;  ///< and with no verdict either
  Nanos reassign = 0;
  std::uint64_t soft_buffers = 0;
  std::uint64_t soft_buffers_kept = 0;
  std::uint64_t soft_buffers_passed = 0;  ///< the next decoding passed
  std::uint64_t affected_carriers = 0;
  std::uint64_t blank_slots = 0;
  std::array<std::uint32_t, kSteps> queued_by_step{};
  std::array<std::uint32_t, kSteps> verdicts_by_step{};

  void merge(const FailoverFindings& other);
};

/// Acknowledged blocks that the application does not have at the end.
struct LossFindings {
  std::uint64_t named = 0;  ///< by a gap, an unsettled end or a page
  /// Of those: their site had lost its memory, and every server that held them had died.
  std::uint64_t with_every_copy = 0;
  std::uint64_t unnamed = 0;  ///< lost in silence, or stuck
  /// Of those: a live server held them, and their upper node was stopped before them and never came back.
  std::uint64_t awaiting_upper = 0;
  /// Of those too: a server that held them lived on, and an earlier block of their user was never
  /// acknowledged.
  std::uint64_t awaiting_earlier_block = 0;
  std::uint64_t of_orphans = 0;
  std::uint64_t before_a_power_cut = 0;
  std::uint64_t users = 0;
  /// Users with a gap over blocks whose ACKs may have gone with their site's history. Those blocks cannot be
  /// counted.
  std::uint64_t users_cut_short = 0;
  std::set<int> sites;

  std::uint64_t blocks() const { return named + unnamed; }
  void merge(const LossFindings& other);
};

/// One direction's new data, in PRBs.
struct PlayedLoad {
  std::uint64_t wanted = 0;
  std::uint64_t played = 0;

  void merge(const PlayedLoad& other) {
    wanted += other.wanted;
    played += other.played;
  }
};

/// The parts of an acknowledged attempt's latency.
enum class Stage : std::uint8_t { kSending, kDecoding, kCopying, kReturning };
inline constexpr std::array<std::string_view, 4> kStageNames = {"send", "link_and_decode", "copy", "ack"};

/// Missed slots that only an event's lost packets can excuse, where nobody recorded which were lost.
struct LossySlots {
  std::map<std::size_t, std::map<std::size_t, std::uint64_t>> by_event;  ///< and then by bin of the timeline

  void merge(const LossySlots& other) {
    for (const auto& [event, by_bin] : other.by_event) {
      for (const auto& [bin, slots] : by_bin) by_event[event][bin] += slots;
    }
  }
};

struct CarrierFindings {
  Sums sums;  ///< without the drain
  std::uint64_t downlink_prbs = 0;
  /// Of delivered blocks. Halves add up exactly, in any order.
  double snr_db_sum = 0;
  std::uint64_t snr_blocks = 0;

  void merge(const CarrierFindings& other) {
    sums.merge(other.sums);
    downlink_prbs += other.downlink_prbs;
    snr_db_sum += other.snr_db_sum;
    snr_blocks += other.snr_blocks;
  }
};

struct Findings {
  std::array<Violations, kRuleNames.size()> violations;
  LossFindings loss;
  std::uint64_t blocks_behind_a_gap = 0;    ///< acknowledged, and not delivered since the user is stuck
  std::uint64_t deliveries_unverified = 0;  ///< whose ACK or delivery may be in a HistoryGap
  std::uint64_t slots_unverified = 0;       ///< aired, and perhaps submitted in one
  std::uint64_t copies_unverified = 0;      ///< acknowledged blocks whose second hold may be in a HistoryGap
  /// Sites and upper nodes whose unrecorded last moments decide whether a promise held.
  std::set<NodeId> undecided;
  std::uint64_t users_ended = 0;
  std::uint64_t users_unsettled = 0;  ///< ends that could not rule out a loss
  std::uint64_t users_given_up = 0;
  std::uint64_t in_doubt = 0;
  std::uint64_t delivered_without_ack = 0;  ///< of those
  std::uint64_t blocks_delivered = 0;
  std::uint64_t blocks_recovered = 0;  ///< acknowledged ones that came late, and not in order
  std::uint64_t delivered_bytes = 0;   ///< of blocks that were sent within the scenario's duration
  std::array<PlayedLoad, 2> load;      ///< by Direction
  std::uint64_t submitted_prbs = 0;
  std::uint64_t slots_unsubmitted = 0;  ///< of the blank ones

  std::vector<Sums> timeline;  ///< by RunContext::bin_of; the last is the drain
  std::vector<Sums> sites;
  std::vector<CarrierFindings> carriers;
  std::vector<Sums> surges;
  std::vector<Sums> bystanders;         ///< by surge
  std::vector<Sums> outage_bystanders;  ///< by RunContext::outages
  LossySlots lossy;
  std::vector<LossySlots> lossy_in_surges;
  std::array<std::uint64_t, kCauseNames.size()> missed_slots{};
  std::array<std::uint64_t, kBlankCauseNames.size()> blank_slots{};
  std::vector<FailoverFindings> failovers;

  Histogram latency;
  Histogram release;
  Histogram delivery;
  std::array<Histogram, kStageNames.size()> stages;

  Violations& of(Rule rule) { return violations[static_cast<std::size_t>(rule)]; }
  const Violations& of(Rule rule) const { return violations[static_cast<std::size_t>(rule)]; }
  /// Both come from RunContext::no_findings.
  void merge(const Findings& other);
};

}  // namespace ranpool::rig
