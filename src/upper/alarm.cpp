#include "upper/alarm.h"

#include <fmt/core.h>

#include <boost/range/irange.hpp>

#include "base/random.h"

namespace ranpool::upper {
namespace {

using node::Counter;
using protocol::PlantedBug;

// Any server that a Holding says it has just heard is then in the boot that this node knows.
constexpr Slot kAfterARestart = slot_at(2 * protocol::Holding::kJustHeard);
constexpr Slot kForAnEcho = slot_at(millis(60));
constexpr Slot kToNameUsers = slot_at(millis(20));
constexpr Slot kSlotsPerLook = 16;

// The low bits of a doubt's name tell apart two doubts of the same runs.
constexpr std::uint64_t kChangeBits = 0xFFFF;
// A ledger goes back only between two lives, and a name is for one turn.
constexpr std::uint64_t kNameOfBehind = 1;

std::uint64_t name_of_missing(const Ledger& ledger) {
  std::uint64_t name = 0;
  for (const auto& [gap, blocks] : ledger.missing()) name += mix(mix(gap.user, gap.first), gap.next);
  return name;
}

std::string_view doubt_of_own_link(const Boots& boots) {
  for (int server = 0; server < boots.servers(); ++server) {
    if (boots.silence_of(server) < slot_at(millis(200))) return "";
  }
  return "This node hears no server and may only be cut off, so check its own link first. ";
}

}  // namespace

Alarm::Alarm(protocol::Context& context, Ledger& ledger, Handing& handing, Places& places, const Boots& boots,
             Census& census, Warrantor& warrantor)
    : context_(context),
      ledger_(ledger),
      handing_(handing),
      places_(places),
      boots_(boots),
      census_(census),
      warrantor_(warrantor) {
  on_runs();
  (are_earlier_settled_ ? silent_for_ : unsettled_for_) = ledger.head().doubted * kUnitOfDoubt;
}

void Alarm::on_runs() {
  const RunId present = ledger_.head().present;
  ++changes_;
  users_named_ = boots_.now() + kToNameUsers;
  are_earlier_settled_ = std::ranges::all_of(
      ledger_.runs(), [&](const Run& run) { return run.is_settled || (run.id == present && present != 0); });
  if (are_earlier_settled_) return;
  replaced_ = boots_.now() + slot_at(context_.timing.deadline);
  census_.hurry(replaced_);
}

// Servers that have never heard of the warrant's end may have served it since.
void Alarm::on_copy(const Copy& copy) {
  const Run* run = ledger_.run(copy.id.run);
  if (run == nullptr || !run->is_settled || run->is_sealed || slot_start(copy.slot) <= settled_at_ ||
      slot_start(copy.slot) > context_.now || ledger_.listing(copy.id) != Ledger::Listing::kAbsent)
    return;
  ledger_.set_run({run->id, run->order});
  on_runs();
}

bool Alarm::have_unsettled_had(Warrantor::Number warrant, const Run* since) const {
  // An odd number is no warrant, and says nothing of when a run's memory was copied.
  const auto came_before = [&](const Run& run) {
    return since != nullptr && run.order < since->order && run.warrant % 2 == 0 && since->warrant % 2 == 0 &&
           run.warrant < since->warrant;
  };
  const auto is_rival = [&](const Run& run) {
    return !run.is_settled && (run.id == 0 || (run.warrant != warrant && !came_before(run)));
  };
  return !is_behind() && (are_earlier_settled_ || std::ranges::none_of(ledger_.runs(), is_rival));
}

bool Alarm::ask_whether_gone(Slot silence) {
  const bool is_gone = gone_at_ > boots_.now() - silence;
  wants_freed_ |= !is_gone;
  return is_gone;
}

void Alarm::settle_earlier() {
  settled_at_ = kNever;
  for (Run run : ledger_.runs()) {
    run.is_settled |= run.id != ledger_.head().present || run.id == 0;
    ledger_.set_run(run);
  }
  are_earlier_settled_ = true;
}

bool Alarm::settle_unserved(const protocol::Unserved& runs) {
  const RunId present = ledger_.head().present;
  bool has_settled = false;
  for (Run run : ledger_.runs()) {
    if (run.is_settled || run.id == 0 || run.id == present || std::ranges::count(runs, run.id) == 0) continue;
    own_word_.on_skip(present, 0);
    run.is_settled = has_settled = true;
    ledger_.set_run(run);
  }
  return has_settled;
}

bool Alarm::has_gone_silent(Slot silence) const {
  return silent_for_ >= kPageAfter && has_silent_run(silence);
}

bool Alarm::has_silent_run(Slot silence) const {
  if (silence < kSilentSite) return false;
  const Run* present = ledger_.head().present == 0 ? nullptr : ledger_.run(ledger_.head().present);
  return present != nullptr && !present->is_settled;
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

bool Alarm::may_serve_unheard(const std::vector<NodeId>& servers) const {
  protocol::Spread unheard(context_.settings);
  for (const NodeId server : servers) unheard.add(server);
  return unheard.has_two_domains() && !warrantor_.have_leases_ended();
}

void Alarm::accept_doubt(Slot silence) {
  const std::uint64_t name = std::exchange(accepted_, 0);
  // A life that has seen no change has the very doubt that the last one had.
  const std::uint64_t ignored = changes_ == 1 ? kChangeBits : 0;
  if ((name | ignored) != (name_of_doubt(silence) | ignored)) return;
  if (has_gone_silent(silence)) warrantor_.withdraw();
  const Witnesses servers = witnesses();
  std::vector<NodeId> unheard = servers.silent;
  std::ranges::copy_if(servers.restarted, std::back_inserter(unheard),
                       [&](NodeId server) { return !context_.host.known_map().retired_of(server).empty(); });
  if (may_serve_unheard(unheard)) {
    accepted_ = name;
    return;
  }
  // The operator's word settles runs, but proves nothing of their users, however late those end.
  const bool is_silent = has_gone_silent(silence);
  for (Run run : ledger_.runs()) {
    if (run.is_settled || (run.id == ledger_.head().present && run.id != 0 && !is_silent)) continue;
    run.is_settled = true;
    run.waived_below = places_.unused_generation();
    ledger_.set_run(run);
  }
  settle_earlier();
  unproven_for_ = 0;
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
    ledger_.note_accepted();
    places_.on_accepted();
  }
  Head head = ledger_.head();
  head.behind = Head::Behind::kNo;
  ledger_.set_head(head);
  pages_.set(node::kBehindPage, 0);
}

void Alarm::accept(const node::PageNames& accepted, Slot silence, bool is_away) {
  if (accepted[node::kInDoubtPage] != 0) accepted_ = accepted[node::kInDoubtPage];
  if (accepted_ != 0) accept_doubt(silence);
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
  ledger_.note_lacking(copy);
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
  gone_at_ = answers.hears_site ? -1 : answers.asked;
  if (ledger_.is_blank()) {
    for (const auto& [name, lowest] : answers.lowest) places_.on_held(name.first, name.second);
    // A site that has been removed will never name those whose blocks are all freed.
    if (boots_.members().of(NodeId::site(ledger_.site())).is_out) {
      for (const protocol::CopyId& copy : answers.freed) places_.on_held(copy.user, generation_of(copy.seq));
    }
  }
  for (const protocol::CopyId& copy : answers.freed) judge_freed(copy);
  const Witnesses witnesses = census_.witnesses(answers);
  protocol::Spread no_witnesses = witnesses.others;
  for (int server = 0; server < context_.settings.servers; ++server) {
    if (answers.holds_earlier_runs[server]) no_witnesses.add(NodeId::server(server));
  }
  if (pages_.count(node::kMissingPage) > 0) judge_missing(answers);
  const bool has_moved =
      places_.judge(answers, !is_behind() && (are_earlier_settled_ || witnesses.are_enough()),
                    are_earlier_settled_ || !may_serve_unheard(witnesses.silent));
  // One copy is enough to keep its user waiting.
  if (!are_earlier_settled_ && answers.asked >= replaced_ && !no_witnesses.has_two_domains() &&
      !places_.has_orphans())
    settle_earlier();
  if (wants_pairs_) judge_pairs(answers, witnesses);
  return has_moved;
}

// A site that is away echoes no roll, nor does one with a block that cannot be delivered yet. One whose
// earlier runs are unsettled echoes in vain.
bool Alarm::may_move_roll(Slot silence) const {
  const bool may_echo = are_earlier_settled_ && silence < kSilentSite;
  if (boots_.since_a_restart() < (may_echo ? kForAnEcho : kAfterARestart) ||
      (are_earlier_settled_ && !has_silent_run(kSilentSite)))
    return false;
  const auto has_restarted = [&](int server) {
    return boots_.of(server) != ledger_.roll()[server] && boots_.may_hold(server, ledger_.roll()[server]);
  };
  if (const auto all = boost::irange(boots_.servers()); std::none_of(all.begin(), all.end(), has_restarted))
    return false;
  const Witnesses now = witnesses();
  return now.are_enough() && !now.restarted.empty();
}

// Each block has a witness among its holders. Once all of theirs have a second holder again, the restart has
// done no harm.
void Alarm::judge_pairs(const Census::Answers& answers, const Witnesses& witnesses) {
  if (!witnesses.are_enough() || !witnesses.silent.empty() ||
      boots_.since_a_restart() < boots_.now() - answers.asked + kAfterARestart)
    return;
  std::vector<BootTag> roll = ledger_.roll();
  for (int server = 0; server < std::ssize(answers.boots); ++server) {
    if (boots_.is_idle(server) && !boots_.may_hold(server, roll[server])) continue;
    if (answers.boots[server] == 0 || answers.has_single_copies[server]) return;
    roll[server] = answers.boots[server];
  }
  ledger_.set_roll(roll);
  wants_pairs_ = false;
}

Witnesses Alarm::witnesses() const {
  return Witnesses::by_greetings(context_.settings, ledger_.roll(), boots_);
}

// An old upper node counts by an old map, so only a server that every map has had in service is counted
// against the unheard. A ledger that is behind may have taken its roll from the new hosts.
std::set<int> Alarm::most_unheard() const {
  std::set<int> unheard;
  protocol::Spread spread(context_.settings);
  int others = 0;
  for (int server = 0; server < boots_.servers(); ++server) {
    const BootTag rolled = ledger_.roll()[server];
    // Boots has no map before its first tick.
    if ((boots_.is_idle(server) || boots_.now() == 0) && !boots_.may_hold(server, rolled)) continue;
    const bool is_replaced = (is_behind() || boots_.of(server) != rolled) &&
                             !context_.host.known_map().retired_of(NodeId::server(server)).empty();
    const bool is_silent = boots_.of(server) != 0
                               ? boots_.silence_of(server) > Witnesses::kSilent
                               : boots_.silence_of(server) > Witnesses::kUnheard ||
                                     std::ranges::count(silent_at_start_, NodeId::server(server)) > 0;
    if (is_replaced || is_silent) {
      unheard.insert(server);
      spread.add(NodeId::server(server));
    } else if (boots_.members().of(NodeId::server(server)) == node::Members::Term{}) {
      ++others;
    }
  }
  return spread.has_two_domains() && std::ssize(unheard) > others ? unheard : std::set<int>{};
}

void Alarm::count_time(Slot silence) {
  const Nanos now = context_.steady(context_.now);
  const bool is_first = counted_ == kNever;
  // A stall of this node counts for one unit at most.
  const Nanos passed = is_first ? 0 : std::clamp<Nanos>(now - counted_, 0, kUnitOfDoubt);
  counted_ = now;
  if (settled_at_ == kNever && node::AirClock::is_set(context_.now)) settled_at_ = context_.now;
  const bool is_heard = silence <= std::exchange(last_silence_, silence) && !is_first;
  silences_ += is_heard ? 1 : 0;
  silent_for_ = is_heard ? 0 : silent_for_ + passed;
  unsettled_for_ = !doubts_earlier() ? 0 : unsettled_for_ + passed;
}

void Alarm::on_unproven_ledger(const Witnesses& servers, Slot silence) {
  if (const Run* unknown = ledger_.run(0); are_earlier_settled_ && unknown != nullptr && !unknown->is_settled)
    on_runs();
  // The inquiry's wait has been that of the runs too.
  silent_for_ = unsettled_for_ = kPageAfter;
  unproven_for_ = Witnesses::kSilent + kSlotsPerLook;
  pages_.set(node::kInDoubtPage, 1, name_of_doubt(silence));
  silent_at_start_ = servers.silent;
  pages_.set_unheard(most_unheard());
  context_.host.log(
      true,
      fmt::format("{}: a loss cannot be ruled out. Neither its memory nor enough servers can show that its "
                  "ledger is the latest, and the application goes on from that. {} Start what is awaited. "
                  "If that does not clear this, run `ranpool pool accept`",
                  NodeId::site(ledger_.site()).name(), servers.describe()));
}

void Alarm::page(Slot silence) {
  const std::string site = NodeId::site(ledger_.site()).name();
  const bool is_silent = has_gone_silent(silence);
  // A page for a silent run stands on when the run is replaced.
  const bool is_replaced =
      doubts_earlier() && (pages_.count(node::kInDoubtPage) > 0 || unsettled_for_ >= kPageAfter);
  const std::optional<Witnesses> servers =
      has_silent_run(silence) || doubts_earlier() ? std::optional(witnesses()) : std::nullopt;
  const bool is_in_question = servers && !servers->are_enough();
  // Or a node that keeps restarting, or passing the site on, would never page. It is rounded up, so that the
  // shortest life counts.
  Head head = ledger_.head();
  const Nanos doubted = servers ? std::min(std::max(silent_for_, unsettled_for_), kPageAfter) : 0;
  head.doubted = static_cast<std::uint8_t>((doubted + kUnitOfDoubt - 1) / kUnitOfDoubt);
  if (is_in_question || head.doubted < ledger_.head().doubted) ledger_.set_head(head);
  const bool pages = unproven_for_ > 0 || (is_in_question && (is_silent || is_replaced));
  if (pages_.set(node::kInDoubtPage, pages ? 1 : 0, pages ? name_of_doubt(silence) : 0)) {
    context_.host.log(
        pages,
        pages ? fmt::format(
                    "{}: a loss cannot be ruled out. It {} without a clean stop, and servers of two failure "
                    "domains cannot vouch for its last blocks. {} {}Start what is awaited. If that does not "
                    "clear this, run `ranpool pool accept`",
                    site, is_replaced ? "has restarted or been removed" : "has gone silent",
                    servers->describe(), doubt_of_own_link(boots_))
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

void Alarm::on_stop(Slot silence) {
  protocol::Spread restarted(context_.settings);
  for (const NodeId server : witnesses().restarted) restarted.add(server);
  if (are_earlier_settled_ || !restarted.has_two_domains()) return;
  unsettled_for_ = kPageAfter;
  page(silence);
}

void Alarm::tick(Slot silence, bool is_vouched, std::int64_t& questions) {
  is_vouched_ = is_vouched;
  unproven_for_ = is_vouched ? 0 : std::max<Slot>(unproven_for_ - 1, 0);
  if (context_.planted(PlantedBug::kTrustSuccessor) && !are_earlier_settled_) settle_earlier();
  count_time(silence);
  own_word_.tick();
  wants_freed_ |= silence == slot_at(kPageAfter) || (is_behind() && boots_.now() == users_named_);
  if (places_.has_doubts() &&
      ((are_earlier_settled_ && !is_behind()) || context_.planted(PlantedBug::kAskNobody)))
    places_.end_settled();
  if (handing_.take_news_of_gaps()) judge_missing({});
  if (!warrantor_.is_stored()) {
    // A server that restarts would forget its word. The read of the store also shows which ones are replaced.
    census_.rest();
  } else if (wants_freed_ || wants_pairs_ || places_.has_doubts() || !are_earlier_settled_ ||
             pages_.count(node::kMissingPage) > 0) {
    census_.tick({places_.has_doubts(), wants_pairs_}, questions,
                 [this](const Census::Answers& answers) { return judge(answers); });
  } else {
    census_.rest();
  }
  pages_.set(node::kBehindPage, is_behind() ? 1 : 0, kNameOfBehind);
  if ((boots_.now() + ledger_.site()) % kSlotsPerLook != 0) return;
  page(silence);
  pages_.set_unheard(pages_.has_any() ? most_unheard() : std::set<int>{});
  if (!std::exchange(wants_pairs_, may_move_roll(silence)) && wants_pairs_)
    census_.hurry(std::max(boots_.now(), replaced_));
}

}  // namespace ranpool::upper
