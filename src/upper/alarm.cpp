#include "upper/alarm.h"

#include <fmt/format.h>

#include "base/random.h"
#include "protocol/spread.h"

namespace ranpool::upper {
namespace {

using node::Counter;
using protocol::PlantedBug;

constexpr Slot kPageAfter = slot_at(millis(1000));
constexpr Slot kSilentServer = slot_at(millis(250));
constexpr Slot kToNameUsers = slot_at(millis(20));
constexpr Slot kSlotsPerLook = 16;

std::string names_of(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &NodeId::name);
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

// The low bits of a doubt's name tell apart two doubts of the same runs.
constexpr std::uint64_t kChangeBits = 0xFFFF;
// A ledger goes back only between two lives, and a name is for one turn.
constexpr std::uint64_t kNameOfBehind = 1;

std::uint64_t name_of_missing(const Ledger& ledger) {
  std::uint64_t name = 0;
  for (const auto& [gap, blocks] : ledger.missing()) name += mix(mix(gap.user, gap.first), gap.next);
  return name;
}

}  // namespace

Alarm::Alarm(protocol::Context& context, Ledger& ledger, Handing& handing, Places& places, const Boots& boots,
             Census& census)
    : context_(context), ledger_(ledger), handing_(handing), places_(places), boots_(boots), census_(census) {
  on_runs();
}

void Alarm::on_runs() {
  const RunId present = ledger_.head().present;
  ++changes_;
  users_named_ = boots_.now() + kToNameUsers;
  if (are_earlier_settled_) unsettled_ = boots_.now();
  are_earlier_settled_ = std::ranges::all_of(
      ledger_.runs(), [&](const Run& run) { return run.is_settled || (run.id == present && present != 0); });
  if (are_earlier_settled_) return;
  replaced_ = boots_.now() + slot_at(context_.timing.deadline);
  census_.hurry(replaced_);
}

void Alarm::settle_earlier() {
  for (Run run : ledger_.runs()) {
    run.is_settled |= run.id != ledger_.head().present || run.id == 0;
    ledger_.set_run(run);
  }
  are_earlier_settled_ = true;
}

bool Alarm::has_gone_silent(Slot silence) const {
  const Run* present = ledger_.head().present == 0 ? nullptr : ledger_.run(ledger_.head().present);
  return present != nullptr && !present->is_settled && silence >= kPageAfter;
}

std::uint64_t Alarm::name_of_doubt(Slot silence) const {
  std::uint64_t name = 0;
  for (const Run& run : ledger_.runs()) {
    if (!run.is_settled && (run.id != ledger_.head().present || run.id == 0)) name = mix(name, run.id);
  }
  // The present run may serve again, so its page is about this very silence.
  if (has_gone_silent(silence)) name = mix(mix(name, ledger_.reader()), silences_);
  return (name & ~kChangeBits) | (changes_ & kChangeBits);
}

void Alarm::accept_doubt(std::uint64_t name, Slot silence) {
  // A life that has seen no change has the very doubt that the last one had.
  const std::uint64_t ignored = changes_ == 1 ? kChangeBits : 0;
  if ((name | ignored) != (name_of_doubt(silence) | ignored)) return;
  if (has_gone_silent(silence)) {
    Run present = *ledger_.run(ledger_.head().present);
    present.is_settled = true;
    ledger_.set_run(present);
  }
  settle_earlier();
  page(silence);
}

void Alarm::accept_behind(bool is_away) {
  // A life that has not paged yet may have been restored once more, and the servers must be able to show
  // that.
  if (pages_.count(node::kBehindPage) > 0) {
    for (Run run : ledger_.runs()) {
      run.is_accepted |= run.id != ledger_.head().present || is_away;
      ledger_.set_run(run);
    }
  }
  Head head = ledger_.head();
  head.behind = Head::Behind::kNo;
  ledger_.set_head(head);
  pages_.set(node::kBehindPage, 0);
}

void Alarm::accept(const node::PageNames& accepted, Slot silence, bool is_away) {
  if (accepted[node::kInDoubtPage] != 0) accept_doubt(accepted[node::kInDoubtPage], silence);
  if (accepted[node::kBehindPage] != 0) accept_behind(is_away);
  if (accepted[node::kMissingPage] == 0 || accepted[node::kMissingPage] != name_of_missing(ledger_)) return;
  for (const auto& [gap, blocks] : ledger_.missing()) ledger_.end_missing(gap);
  pages_.set(node::kMissingPage, 0);
}

void Alarm::judge_freed(const protocol::CopyId& copy) {
  const Run* run = ledger_.run(copy.run);
  // Being settled is not enough. The run may have served again since, for a ledger that this one is a copy
  // of.
  if ((run != nullptr && run->is_accepted) || ledger_.listing(copy) != Ledger::Listing::kAbsent) return;
  if (ledger_.is_accounted_for(copy.block())) return;
  ledger_.note_behind(ledger_.is_blank() ? Head::Behind::kBeganEmpty : Head::Behind::kGoneBack);
  places_.on_freed(copy);
}

void Alarm::judge_missing(const Census::Answers& answers) {
  std::int64_t missing = 0;
  for (const auto& [gap, blocks] : ledger_.missing()) {
    const auto held = answers.lowest.find({gap.user, generation_of(gap.first)});
    if (blocks > 0 && (!answers.has_all || (held != answers.lowest.end() && held->second < gap.next))) {
      missing += blocks;
      continue;
    }
    ledger_.end_missing(gap);
    context_.count(Counter::lost_blocks, blocks);
  }
  pages_.set(node::kMissingPage, missing, name_of_missing(ledger_));
}

bool Alarm::judge(const Census::Answers& answers) {
  wants_freed_ = false;
  if (ledger_.is_blank()) {
    for (const auto& [name, lowest] : answers.lowest) places_.on_held(name.first, name.second);
    // A site that has been removed will never name those whose blocks are all freed.
    if (boots_.members().of(NodeId::site(ledger_.site())).is_out) {
      for (const protocol::CopyId& copy : answers.freed) places_.on_held(copy.user, generation_of(copy.seq));
    }
  }
  for (const protocol::CopyId& copy : answers.freed) judge_freed(copy);
  protocol::Spread harmed(context_.settings);
  protocol::Spread no_witnesses(context_.settings);
  for (int server = 0; server < context_.settings.servers; ++server) {
    const BootTag boot = ledger_.roll()[server];
    const bool is_harmed = boots_.may_hold(server, boot) && answers.boots[server] != boot;
    if (is_harmed) harmed.add(NodeId::server(server));
    if (is_harmed || answers.holds_earlier_runs[server]) no_witnesses.add(NodeId::server(server));
  }
  if (pages_.count(node::kMissingPage) > 0) judge_missing(answers);
  const bool has_moved =
      places_.judge(answers, !is_behind() && (are_earlier_settled_ || !harmed.has_two_domains()));
  // One copy is enough to keep its user waiting.
  if (!are_earlier_settled_ && answers.asked >= replaced_ && !no_witnesses.has_two_domains() &&
      !places_.has_orphans())
    settle_earlier();
  return has_moved;
}

Alarm::Unwitnessed Alarm::unwitnessed() const {
  Unwitnessed servers;
  protocol::Spread spread(context_.settings);
  for (int index = 0; index < context_.settings.servers; ++index) {
    const BootTag boot = ledger_.roll()[index];
    const bool has_restarted = boots_.of(index) != 0 && boots_.of(index) != boot;
    if (!boots_.may_hold(index, boot) || (!has_restarted && boots_.silence_of(index) <= kSilentServer))
      continue;
    (has_restarted ? servers.restarted : servers.silent).push_back(NodeId::server(index));
    spread.add(NodeId::server(index));
  }
  servers.has_two_domains = spread.has_two_domains();
  return servers;
}

void Alarm::page(Slot silence) {
  const std::string site = NodeId::site(ledger_.site()).name();
  const bool is_silent = has_gone_silent(silence);
  // A page for a silent run stands on when the run is replaced.
  const bool is_replaced = !are_earlier_settled_ &&
                           (pages_.count(node::kInDoubtPage) > 0 || boots_.now() - unsettled_ >= kPageAfter);
  const Unwitnessed servers = is_silent || is_replaced ? unwitnessed() : Unwitnessed{};
  if (pages_.set(node::kInDoubtPage, servers.has_two_domains ? 1 : 0,
                 servers.has_two_domains ? name_of_doubt(silence) : 0)) {
    context_.host.log(
        servers.has_two_domains,
        servers.has_two_domains
            ? fmt::format(
                  "{}: a loss cannot be ruled out. It {} without a clean stop, and servers of two failure "
                  "domains cannot vouch for its last blocks. Awaited: {}. Restarted: {}. Start what is "
                  "awaited. If that does not clear this, run `ranpool pool accept`",
                  site, is_replaced ? "has restarted or been removed" : "has gone silent",
                  names_of(servers.silent), names_of(servers.restarted))
            : fmt::format("{}: a loss is no longer in question", site));
  }
  if (const std::vector<NodeId> silent = census_.silent(); !silent.empty()) {
    const std::int64_t users = places_.count_overdue();
    context_.count(Counter::users_awaiting_servers, users);
    if (users > 0) {
      context_.host.log(
          true, fmt::format("{}: {} users wait for servers that may have their blocks: {}. Start them, "
                            "or remove them with --force",
                            site, users, names_of(silent)));
    }
  }
}

void Alarm::tick(Slot silence, std::int64_t& questions) {
  if (context_.planted(PlantedBug::kTrustSuccessor) && !are_earlier_settled_) settle_earlier();
  silences_ += silence < std::exchange(last_silence_, silence) ? 1 : 0;
  wants_freed_ |= silence == kPageAfter || (is_behind() && boots_.now() == users_named_);
  if (places_.has_doubts() &&
      ((are_earlier_settled_ && !is_behind()) || context_.planted(PlantedBug::kAskNobody)))
    places_.end_settled();
  if (handing_.take_news_of_gaps()) judge_missing({});
  if (wants_freed_ || places_.has_doubts() || !are_earlier_settled_ || pages_.count(node::kMissingPage) > 0) {
    census_.tick(questions, [this](const Census::Answers& answers) { return judge(answers); });
  } else {
    census_.rest();
  }
  pages_.set(node::kBehindPage, is_behind() ? 1 : 0, kNameOfBehind);
  if ((boots_.now() + ledger_.site()) % kSlotsPerLook == 0) page(silence);
}

}  // namespace ranpool::upper
