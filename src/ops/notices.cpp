#include "ops/notices.h"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

#include "protocol/fingerprint.h"

namespace ranpool::ops {

using node::Counter;
using spdlog::level::critical;
using spdlog::level::err;
using spdlog::level::info;
using spdlog::level::warn;

Notices::Notices(const protocol::Settings& settings, std::vector<Watched> nodes)
    : settings_(&settings),
      nodes_(std::move(nodes)),
      topics_{
          {Counter::lost_blocks, critical, "acknowledged blocks are LOST, and were named to the application"},
          {Counter::missing_blocks, critical,
           "acknowledged blocks are missing, and were named to the application: start the silent servers, "
           "which may have them"},
          {Counter::runs_in_doubt, critical,
           "sites of which a loss cannot be ruled out: start what is awaited, or run `ranpool pool accept`"},
          {Counter::ledgers_behind, critical,
           "sites whose ledger has gone back or was adopted, so that blocks may come again or be gone: check "
           "the application's storage, and run `ranpool pool accept`"},
          {Counter::ledgers_half_full, warn,
           "sites whose ledger has over half of the application's most_entries: raise that before it is "
           "full"},
          {Counter::replaced, critical, "times it found that another has taken its place"},
          {Counter::users_disowned, warn,
           "users ended, since another run of their site had used their numbers"},
          {Counter::recovered_blocks, warn, "blocks handed over late, out of order"},
          {Counter::users_awaiting_servers, warn,
           "users of a site that has gone wait for silent servers, which may hold their last blocks: start "
           "or remove them"},
          {Counter::delivered_in_doubt, warn, "blocks delivered in doubt: nobody can vouch for their ACKs"},
          {Counter::mac_gave_up, warn, "blocks given up by the MAC, and named to the application as a gap"},
          {Counter::attempts_not_kept, warn,
           "attempts not sent, for lack of room for their third copy: see radio.kept_mb"},
          {Counter::recalls_failed, err,
           "times an acknowledged block did not decode again. Its user waits: start a server with the "
           "decoder that passed it, or give it up with `ranpool pool remove --force` of the site"},
          {Counter::refused_kept, warn, "attempts refused for kept memory: is the application syncing?"},
          {Counter::redecoded_blocks, info, "blocks decoded again from a site's kept samples"},
          {Counter::clock_steps, warn, "steps of the host's clock"},
          {Counter::clock_moves, warn, "times it took its peers' time, which was over 20 ms away"},
          {Counter::lives_raised, info, "times it took a higher life number, and so counts as restarted"},
          {Counter::mismatched_datagrams, err, "datagrams dropped for other settings"},
          {Counter::rejected_datagrams, warn, "datagrams dropped as damaged, misrouted or under another key"},
          {Counter::missteered_datagrams, err, "datagrams dropped in another shard's queue"},
          {Counter::queue_overflows, warn, "packets found a receive queue full: see `ranpool doctor`"},
          {Counter::other_vlan_frames, err, "frames dropped for their VLAN: compare fronthaul.vlan"},
          {Counter::card_drops, info, "packets dropped by the network card, which need not be ours"},
          {Counter::card_errors, warn, "packets damaged or too long, by the network card's count"},
          {Counter::replayed_datagrams, warn, "datagrams dropped as replays"},
          {Counter::unsent_datagrams, warn, "datagrams that the kernel refused to send"},
          {Counter::bad_messages, warn, "malformed messages dropped"},
          {Counter::out_of_memory, err, "pieces of work dropped for lack of memory"},
          {Counter::spool_errors, err,
           "writes to the spool failed, or were lost: is its disk full or failing?"},
          {Counter::spool_overdue_ns, err,
           "nanoseconds behind the spool's bound: it is full, or its disk is slow"},
          {Counter::spool_torn_files, warn, "spool files ended in a torn record, as a power cut leaves them"},
          {Counter::spool_restored_blocks, info, "blocks restored from the spool"},
          {Counter::refused_for_no_answer, warn, "attempts refused: no server answered the plan in time"},
          {Counter::refused_for_upper, warn, "attempts refused: the upper node's thread is full"},
          {Counter::missed_no_grant, warn, "attempts missed: no server answered the plan"},
          {Counter::missed_unsent, warn, "attempts missed: the site did not send their samples in time"},
          {Counter::missed_no_verdict, warn, "attempts missed: no verdict by the deadline"},
          {Counter::rx_late, warn, "sample datagrams came late"},
          {Counter::rx_early, warn, "sample datagrams came early: compare the clocks"},
          {Counter::stalls, warn, "stalls of over 250 us: see `ranpool doctor`"},
          {Counter::refused_memory, warn, "blocks refused for held memory: are the upper layers confirming?"},
          {Counter::refused_disk, warn,
           "blocks refused since ACKs wait for its disk: is that slow, full or failing?"},
          {Counter::refused_warrant, warn,
           "blocks refused since their site was removed or replaced, or must first reach its upper node"},
          {Counter::refused_alone, warn, "blocks refused since no other server answers, to hold a copy"},
          {Counter::refused_link, info, "blocks refused for link bytes"},
          {Counter::refused_cores, info, "blocks refused for core time"},
          {Counter::downlink_blank, warn, "downlink slots had data, and did not air or may not have"},
          {Counter::downlink_not_submitted, warn,
           "downlink slots were not handed in: is its upper node running?"},
          {Counter::downlink_shed, info, "downlink slots left blank at admission"},
          {Counter::suspicions, info, "times a partner fell silent"},
          {Counter::pair_changes, info, "changes of owner or standby"}} {
  // Counters can outlive a process, and an earlier life has told its own.
  for (Topic& topic : topics_) {
    const bool is_gauge = node::kCounterInfo[static_cast<std::size_t>(topic.counter)].is_gauge();
    for (const Watched& node : nodes_) topic.told.push_back(is_gauge ? 0 : node.counters->get(topic.counter));
  }
}

// Empty if there is nothing new.
std::string Notices::describe(Topic& topic) {
  std::int64_t total = 0;
  std::int64_t most = 0;
  int troubled = 0;
  const Watched* worst = nullptr;
  for (std::size_t i = 0; i < nodes_.size(); ++i) {
    const std::int64_t count = nodes_[i].counters->get(topic.counter);
    const std::int64_t fresh = count - std::exchange(topic.told[i], count);
    if (fresh <= 0) continue;
    total += fresh;
    ++troubled;
    if (fresh > most) worst = &nodes_[i];
    most = std::max(most, fresh);
  }
  if (worst == nullptr) return {};
  const std::string others = troubled == 1 ? "" : fmt::format(" and {} more", troubled - 1);
  std::string text =
      fmt::format("{}{}: {} {}", worst->id.name() + (worst->site.empty() ? "" : " (" + worst->site + ")"),
                  others, total, topic.what);
  if (topic.counter == Counter::mismatched_datagrams) {
    const node::Mismatch last = worst->counters->last_mismatch();
    text += fmt::format(", the last from {}: {}", last.sender.name(),
                        protocol::explain_fingerprint(*settings_, last.fingerprint));
  }
  const auto seconds = [&](Counter time) { return static_cast<double>(worst->counters->get(time)) / 1e9; };
  if (topic.counter == Counter::clock_steps)
    text += fmt::format(", the last by {:+.6f} s", seconds(Counter::clock_step_ns));
  if (topic.counter == Counter::clock_steps || topic.counter == Counter::clock_moves)
    text += fmt::format("; its own clock is the host's {:+.6f} s", seconds(Counter::clock_correction_ns));
  if (topic.counter == Counter::unsent_datagrams) {
    text += ", the last for: " + std::generic_category().message(worst->counters->last_send_error());
  }
  return text;
}

std::vector<Notice> Notices::look(bool last) {
  std::vector<Notice> notices;
  for (Topic& topic : topics_) {
    topic.waited = std::min(topic.waited + 1, 2 * kLongestWait);
    if (topic.waited < topic.wait && !last) continue;
    std::string text = describe(topic);
    if (text.empty()) continue;
    notices.push_back({topic.level, std::move(text)});
    const bool was_quiet = topic.waited == 2 * kLongestWait;
    topic.wait = was_quiet ? 2 : std::min(2 * topic.wait, kLongestWait);
    topic.waited = 0;
  }
  return notices;
}

}  // namespace ranpool::ops
