#include "rig/released/state.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/error.h"
#include "base/random.h"
#include "daemon/state_file.h"
#include "rig/application/application.h"
#include "rig/assembly/assembly.h"
#include "rig/cell/cell.h"
#include "rig/launch/deployment.h"

namespace ranpool::rig {
namespace {

using daemon::Part;
using daemon::PartTable;

constexpr std::string_view kFirstCounters =
    "datagrams_in datagrams_out bytes_out unsent_datagrams rejected_datagrams mismatched_datagrams "
    "replayed_datagrams bad_messages rx_on_time rx_early rx_late acked failed refused missed "
    "missed_no_grant missed_unsent missed_no_verdict slots_aired pair_changes code_blocks_in_flight "
    "code_blocks_decoded hedged_blocks hedged_downlink shared_blocks link_cuts refused_link refused_cores "
    "refused_memory downlink_shed suspicions repair_bytes held_blocks held_bytes single_copy_blocks "
    "spooled_blocks spool_writes spool_errors spool_bytes spool_lag_ns spool_overdue_ns "
    "spool_restored_blocks spool_torn_files spool_foreign_files out_of_memory draining out_of_service "
    "map_version map_unreachable clock_offset_ns clock_correction_ns delivered delivered_bytes "
    "users_ended orphaned_users turn_ns overhead_ns stalls stalled_ns busy_ns ";
constexpr std::string_view kSecondCounters =
    "datagrams_in datagrams_out bytes_out unsent_datagrams rejected_datagrams mismatched_datagrams "
    "replayed_datagrams bad_messages lives_raised rx_on_time rx_early rx_late acked failed refused missed "
    "missed_no_grant missed_unsent missed_no_verdict slots_aired pair_changes joining kept_bytes "
    "unsafe_users refused_kept attempts_not_kept code_blocks_in_flight code_blocks_decoded hedged_blocks "
    "hedged_downlink shared_blocks link_cuts refused_link refused_cores refused_memory refused_alone "
    "downlink_shed suspicions repair_bytes redecoded_blocks held_blocks held_bytes single_copy_blocks "
    "spooled_blocks spool_writes spool_errors spool_bytes spool_lag_ns spool_overdue_ns "
    "spool_restored_blocks spool_torn_files spool_foreign_files history_bytes history_dropped_bytes "
    "state_unsaved out_of_memory draining out_of_service map_version map_unreachable clock_offset_ns "
    "clock_correction_ns delivered delivered_bytes delivered_in_doubt unsynced_blocks gaps lost_blocks "
    "users_cut_short downlink_rejected users_ended turn_ns orphaned_users overhead_ns stalls stalled_ns "
    "busy_ns ";

constexpr std::uint64_t kPage = PartTable::kPageBytes;

constexpr std::uint64_t whole_pages(std::uint64_t bytes) { return (bytes + kPage - 1) / kPage * kPage; }

/// An upper node's surviving memory, as the two releases had it.
struct OldUpper {
  OldUpper(const protocol::Settings& settings, int upper, bool is_first, SurvivingLayout&& layout) {
    const std::size_t places =
        std::size_t{1} * daemon::sites_of_upper(settings, upper) * settings.users_per_site();
    totals = layout.take<std::uint64_t>(3);
    layout.take<UndoLog::State>();
    cursors = layout.take<Seq>(places);
    synced = is_first ? cursors : layout.take<Seq>(places);
    if (!is_first) layout.take<Slot>();
    size = layout.size();
  }

  std::span<std::uint64_t> totals;
  std::span<Seq> cursors;
  std::span<Seq> synced;
  std::size_t size;
};

/// Both had a page for the stamp, and then these of every node in turn, each on pages of its own.
struct OldNode {
  NodeId id;
  PartTable::Extent control;
  PartTable::Extent counters;
  PartTable::Extent ring;
  PartTable::Extent surviving;
};

class Upgrade {
 public:
  Upgrade(const Scenario& scenario, bool is_first) : scenario_(scenario), is_first_(is_first) {
    constexpr std::size_t kControlBytes = 256;
    const auto next = [this](std::size_t size) {
      return PartTable::Extent{std::exchange(end_, end_ + whole_pages(size)), size};
    };
    for (const NodeId node : daemon::all_nodes(scenario.settings)) {
      nodes_.push_back(
          {node, next(kControlBytes), next(kPage),
           next(daemon::ring_bytes(scenario.settings, scenario.time_scale.value_or(1), node.kind())),
           next(surviving_bytes_then(node))});
    }
  }

  /// 0.2.0 stamped a digest of the sizes. 0.1.0 did not, and knew its own file by the exact size.
  bool fits(const daemon::Stamp& stamp, std::uint64_t file_size) const {
    return is_first_ && stamp.table == 0 ? file_size == first_release_file_bytes() : stamp.table == digest();
  }

  std::uint64_t digest() const {
    std::uint64_t digest = 0;
    for (const OldNode& node : nodes_)
      digest = mix(mix(mix(digest, node.id.raw()), node.ring.size), node.surviving.size);
    return digest;
  }

  /// Returns where the table is. Only the switch's figures are dropped, and nothing else is overwritten.
  std::uint64_t carry_out(const live::Descriptor& file) const {
    live::checked(ftruncate(file.number(), static_cast<off_t>(end_)), "cannot upgrade the state");
    const live::Mapping old(end_, file);
    PartTable table(file, end_);
    const std::string_view names = is_first_ ? kFirstCounters : kSecondCounters;
    for (const OldNode& node : nodes_) {
      table.adopt(node.id, Part::kControl, node.control);
      if (!has_run(file, node)) continue;
      table.adopt(node.id, Part::kRing, node.ring);
      table.adopt(node.id, Part::kCounters, node.counters);
      table.add(node.id, Part::kCounterNames, names.size(),
                {reinterpret_cast<const std::uint8_t*>(names.data()), names.size()});
      const std::vector<std::uint8_t> now =
          converted(node.id, old.bytes().subspan(node.surviving.offset, node.surviving.size));
      if (now.empty()) {
        table.adopt(node.id, Part::kSurviving, node.surviving);
      } else {
        table.add(node.id, Part::kSurviving, surviving_bytes(scenario_, node.id), now);
      }
    }
    return table.offset();
  }

 private:
  // The nodes' parts were followed by the figures of each of the switch's ports, and by a capture.
  std::uint64_t first_release_file_bytes() const {
    constexpr std::uint64_t kPorts = 16;
    constexpr std::uint64_t kIntervalBytes = 56;
    constexpr std::uint64_t kCaptureBytes = 256'000'000;
    const std::uint64_t intervals = std::min(scenario_.duration, millis(3'600'000)) / millis(10) + 2;
    return end_ + kPorts * whole_pages(intervals * kIntervalBytes) + whole_pages(kCaptureBytes);
  }

  // Not through the mapping, where a hole in a full folder is a SIGBUS.
  static bool has_run(const live::Descriptor& file, const OldNode& node) {
    std::array<std::uint64_t, 8> head{};
    return pread(file.number(), head.data(), sizeof head, static_cast<off_t>(node.ring.offset)) > 0 &&
           head != decltype(head){};
  }

  std::size_t surviving_bytes_then(NodeId node) const {
    if (node.kind() == NodeKind::kUpper)
      return OldUpper(scenario_.settings, node.index(), is_first_, SurvivingLayout()).size;
    if (node.kind() == NodeKind::kSite)
      return is_first_ ? Cell::first_release_bytes(scenario_) : released_site_bytes(scenario_);
    return surviving_bytes(scenario_, node);
  }

  /// The start of today's surviving memory; empty if it is the same as then.
  std::vector<std::uint8_t> converted(NodeId node, MutableBytes then) const {
    const bool is_upper = node.kind() == NodeKind::kUpper;
    if (!is_upper && !(node.kind() == NodeKind::kSite && is_first_)) return {};
    // The kept samples' first word says that an upper node knows these users.
    const std::size_t size =
        is_upper ? surviving_bytes(scenario_, node) : Cell::surviving_bytes(scenario_) + 1;
    const live::Mapping aligned(size, false);
    const MutableBytes now = aligned.bytes().first(size);
    if (is_upper) {
      const OldUpper old(scenario_.settings, node.index(), is_first_, SurvivingLayout(then));
      const daemon::UpperState state(scenario_.settings, node.index(), SurvivingLayout(now));
      state.log.totals.front().delivered = old.totals[1];
      std::ranges::copy(old.cursors, state.log.cursors.begin());
      std::ranges::copy(old.synced, state.log.synced.begin());
    } else {
      Cell::upgrade_first_release(scenario_, then, now);
      now.back() = 1;
    }
    return {now.begin(), now.end()};
  }

  const Scenario& scenario_;
  bool is_first_;
  std::vector<OldNode> nodes_;
  std::uint64_t end_ = PartTable::kPageBytes;
};

}  // namespace

bool has_released_state(const daemon::NodeOptions& options) {
  const live::Descriptor file = daemon::open_if_there(daemon::state_path(options));
  return file.number() >= 0 &&
         std::ranges::count(daemon::kReleasedFormats, daemon::Stamp::of(file).format) > 0;
}

bool upgrade_state(const daemon::NodeOptions& options, const Scenario& scenario) {
  const std::filesystem::path path = daemon::state_path(options);
  if (!std::filesystem::exists(path)) return false;
  const live::Descriptor lock = daemon::lock_state(options);
  const live::Descriptor file = daemon::open_if_there(path);
  if (file.number() < 0) return false;
  daemon::Stamp then = daemon::Stamp::of(file);
  daemon::Stamp now = daemon::stamp_for(live::read_timing(options.folder / kAddressBookFile).epoch);
  const bool is_first = then.format == daemon::kReleasedFormats[0];
  const bool is_second = then.format == daemon::kReleasedFormats[1] && then.boot == now.boot;
  if ((is_first && then.epoch == 0) || then.epoch != now.epoch || !(is_first || is_second)) return false;
  // The releases took no lock, and would go on writing the parts that the upgrade leaves behind.
  if (daemon::is_open_elsewhere(file))
    throw InputError(path.string() + " is in use: stop the earlier release's nodes on this host first");

  const Upgrade upgrade(scenario, is_first);
  if (!upgrade.fits(then, std::filesystem::file_size(path))) {
    throw InputError(fmt::format(
        "{} is of this pool and an earlier release, with other sizes than {} now has. Put the scenario back "
        "until `ranpool upgrade` has run, or remove the file, which is as a reboot",
        path.string(), kScenarioFile));
  }
  // The size is about to change, and a crash must leave a file that still fits.
  then.table = upgrade.digest();
  then.write_to(file);
  now.table = upgrade.carry_out(file);
  now.write_to(file);
  return true;
}

}  // namespace ranpool::rig
