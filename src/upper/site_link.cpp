#include "upper/site_link.h"

#include "protocol/pause_messages.h"

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages
using Phase = PairNotice::Phase;

// Echoes only spare the site from repeating itself, so they can wait to share a datagram.
constexpr Slot kEchoSlots = 4;
// A block is relayed before its mark is reported, so one that is this much later has met a fault.
constexpr Slot kWantSlots = 8;
// A site that is removed while it runs has this long to drain.
constexpr Slot kSilentSlots = slot_at(millis(100));
// Shorter than an operator takes to drain and restart a server.
constexpr Slot kAwaySlots = slot_at(millis(20));
// So that a site which starts with the pool has all servers in its first roll.
constexpr Slot kServersPatience = slot_at(millis(15));
// For a turn and a census. Servers that stay away must not stop the cells, and the ledger pages anyway.
constexpr Slot kToLearnLostUsers = slot_at(millis(500));

}  // namespace

SiteLink::SiteLink(const Shared& shared, int site, node::Term term, Pair pair, std::span<const Entry> entries)
    : context_(shared.context),
      calls_(shared.calls),
      servers_(shared.servers),
      boots_(shared.boots),
      duty_(context_.host.duty(NodeId::site(site))),
      outbox_(context_, NodeId::site(site)),
      ledger_(context_, calls_, site, entries, term),
      inquiry_(context_, ledger_, boots_, shared.inquiries),
      turn_(context_, calls_, ledger_, inquiry_, term),
      handing_(context_, calls_, ledger_, servers_, shared.pace),
      notice_{slot_at(kLongAgo), pair} {}

void SiteLink::begin(const Tenure& tenure) {
  // One that takes a site over may serve before it has a turn.
  ledger_.sign();
  // The last holder may have saved a roll with a new server, and died before the store had that turn.
  roll_.hold_back(!turn_.has_turn());
  outbox_.set_tenure(tenure);
  guest_.set_tenure(tenure);
  // Boots has no map before its first tick.
  if (context_.host.known_map().members().of(outbox_.to()).is_drained) ledger_.trust_imported();
  heard_ = began_ = boots_.now();
  warrantor_.begin();
  places_.record_orphans();
  if (tenure.term != 0 && !is_out()) greet(false);
}

void SiteLink::leave_gauges() {
  alarm_.leave_gauges();
  places_.leave_gauges();
}

void SiteLink::greet(bool asks_for_run) {
  Outbox plain(context_, outbox_.to());
  if (outbox_.tenure().term != 0) plain.add(outbox_.tenure());
  if (asks_for_run) plain.add(Hello{true});
  plain.flush();
}

bool SiteLink::on_relay(NodeId server, const Relay& relay, Bytes block) {
  // One that this node does not know yet will remind it of the block.
  const NodeId other = context_.is_server(relay.other_holder) ? relay.other_holder : NodeId();
  if (!can_list(relay.block.block()) || (other != relay.other_holder && !context_.may_be_behind()))
    return false;
  // A holder keeps relaying only while it hears from this node.
  Outbox& outbox = servers_.to(server, index());
  const Copy copy{relay.block, relay.origin, block, relay.slot, relay.snr, {server, other}};
  // Another ledger may have replaced this one, and served the user. The servers keep the block for the
  // latest.
  if (handing_.may_follow_end(copy) && !turn_.is_latest_after(copy.slot)) return true;
  if (copy.id.run != ledger_.head().present || !warrantor_.is_held()) alarm_.on_copy(copy);
  const Places::Reply reply = places_.on_copy(copy);
  if (reply == Places::Reply::kConfirm) handing_.confirm(copy.id, copy.holders);
  if (reply == Places::Reply::kLacking) outbox.add(Lacking{copy.id});
  return reply != Places::Reply::kBadBlock;
}

bool SiteLink::on_datagram(const node::Datagram& datagram) {
  Reading reading{datagram.envelope.boot};
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == PairNotice::kType && reading.run != 0) {
      return for_each_entry<PairNotice>(payload, [&](PairNotice notice) {
        // The roll that the site is about to get moves it to servers that this node knows.
        const bool is_known =
            context_.is_server(notice.pair.owner) && context_.is_server(notice.pair.standby);
        if (!is_known && context_.may_be_behind()) notice.pair = pair();
        context_.host.history().record(history::Report(outbox_.to(), datagram.envelope.boot, notice.slot));
        return on_notice(reading, notice);
      });
    }
    return on_message(reading, type, payload);
  });
}

bool SiteLink::on_message(Reading& reading, std::uint8_t type, Bytes payload) {
  if (type == RunContext::kType)
    return for_each_entry<RunContext>(payload, [&](const RunContext& context) {
      reading = {reading.boot, context.run};
    });
  if (reading.run == 0) return false;
  if (type == RunStart::kType) {
    return for_each_entry<RunStart>(payload, [&](const RunStart& start) {
      reading.start = start;
      return can_end(first_seq(start.least)) && generation_of(first_seq(start.least)) == start.least;
    });
  }
  const bool is_guest = reading.run != run();
  if (is_guest && reading.run != guest_.run()) return true;
  if (type == Stray::kType) {
    return for_each_entry<Stray>(payload, [&](const Stray& stray) {
      if (!is_own(stray.block.block())) return false;
      // Both hosts have had that user, or the ledger has gone back.
      if (const Generation its = generation_of(stray.block.seq);
          is_guest && its >= ledger_.head().base &&
          starts_.take(context_.settings, context_.steady(context_.now)))
        give_up_present(its + 1);
      on_stray(stray.block, is_guest ? guest_ : outbox_);
      return true;
    });
  }
  return is_guest || !is_present() || on_report(type, payload);
}

bool SiteLink::on_report(std::uint8_t type, Bytes payload) {
  const auto each = [&]<typename Said>(auto is_good, auto take) {
    return for_each_entry<Said>(payload, [&](const Said& said) {
      if (is_good(said)) take(said);
      return is_good(said);
    });
  };
  const auto has_own_block = [&](const auto& said) { return is_own(said.block); };
  switch (type) {
    case Mark::kType:
      for_each_entry<Mark>(payload, [&](const Mark& mark) { prefetch(mark.block.user); });
      return each.operator()<Mark>(has_own_block, [&](const Mark& mark) {
        places_.on_mark({mark.block, run()}, outbox_);
      });
    case Splice::kType:
      return each.operator()<Splice>(has_own_block,
                                     [&](const Splice& mark) { places_.on_mark(mark, outbox_); });
    case Leave::kType:
      return each.operator()<Leave>([&](const Leave& leave) { return is_own(leave.mark.block); },
                                    [&](const Leave& leave) {
                                      const bool is_last = has_last_word(leave.mark.origin);
                                      places_.on_leave(leave.mark, is_last, has_age_ && is_last, outbox_);
                                    });
    case GivenUp::kType:
      return each.operator()<GivenUp>(
          [&](const GivenUp& said) {
            const Seq seq = said.mark.block.seq;
            return is_own(said.mark.block) && said.until - seq <= Settings::kWindow &&
                   said.end() - seq <= Settings::kWindow && said.end() <= last_seq_of(seq);
          },
          [&](const GivenUp& said) {
            places_.on_given_up(said, has_age_ && has_last_word(said.mark.origin), outbox_);
          });
    case OldMark::kType:
      return each.operator()<OldMark>(
          [&](const OldMark& mark) {
            return is_own(mark.block.block()) && mark.block.seq < mark.next &&
                   mark.next <= last_seq_of(mark.block.seq);
          },
          [&](const OldMark& mark) { places_.on_old_mark(mark); });
    case Gone::kType:
      return each.operator()<Gone>(has_own_block, [&](const Gone& gone) { places_.on_gone(gone); });
    case Pauses::kType:
      return for_each_entry<Pauses>(payload, [&](const Pauses& said) {
        if (alarm_.own_word().on_skip(run(), said.count)) outbox_.add(said);
      });
    case Seal::kType:
      return for_each_entry<Seal>(payload, [&](const Seal& seal) {
        stopping_ = run();
        if (seal.upper == ledger_.reader()) on_seal();
      });
    default:
      return false;
  }
}

bool SiteLink::on_notice(const Reading& reading, const PairNotice& notice) {
  const auto& [owner, standby] = notice.pair;
  if (!context_.is_server(owner) || !context_.is_server(standby) || owner == standby ||
      notice.phase > Phase::kServing)
    return false;
  // One process goes on to new runs, and a late word of its last must not bring that back.
  if (reading.run != run() && reading.boot == boot_ && notice.slot <= notice_.slot) return true;
  // It was removed before it served, and must ask for its users again.
  if (reading.run == run() && !is_present() && notice.phase != Phase::kServing) outbox_.set_run(0);
  if (reading.run != run() && reading.start && reading.start->upper == ledger_.reader())
    on_start(reading.run, *reading.start, notice);
  if (reading.run != run() && reading.run == guest_.run()) {
    guest_.add(Withdrawn{Withdrawn::Cause::kReplaced});
    guest_.flush();
    return true;
  }
  if (reading.run != run()) {
    // It must learn this life's boot.
    if (std::exchange(greeted_, boots_.now()) != boots_.now()) greet(true);
    return true;
  }
  owes_answer_ = has_heard_ = true;
  if (notice.slot <= notice_.slot) return true;
  notice_ = notice;
  boot_ = reading.boot;
  heard_ = boots_.now();
  // It names them only once it has its new users.
  if (notice.phase == Phase::kFresh && places_.expects_strays()) places_.expect_strays();
  // It was taken for dead, or its tail was accepted, and it may acknowledge more.
  if (!is_sealed(run()) && notice.phase == Phase::kServing &&
      (!is_present() || ledger_.run(run())->is_settled || ledger_.run(run())->is_accepted))
    record(run(), {}, notice);
  // Whoever has the warrant, it is not this one, and only the present run may be served.
  const bool lacks_warrant = notice.phase == Phase::kServing && notice.warrant != warrantor_.number();
  if (is_retired_ || lacks_warrant) warrantor_.withdraw();
  // A later roll may have servers that never learnt of the withdrawal.
  if (!is_sealed(run()) && is_present() && !lacks_warrant) on_echo(notice.roll);

  if (!calls_.is_synced(recorded_by_)) return true;
  answer(notice.phase);
  // The site's word is for one version of the map, so that a drain which was called off does not count for
  // the next.
  const node::Duty::Order order = duty_.order();
  if (node::Duty::is_to_leave(order) && notice.left != 0 &&
      notice.left >= context_.host.known_map().version() && !places_.has_orphans())
    duty_.report_left(order);
  return true;
}

bool SiteLink::has_users_of_another_ledger(const PairNotice& notice) const {
  return notice.phase != Phase::kFresh && (notice.warrant | 1) <= ledger_.adopted();
}

bool SiteLink::speaks_for_all() const {
  return alarm_.are_earlier_settled() ||
         (has_age_ && warrantor_.is_held() && alarm_.have_unsettled_had(warrantor_.number()));
}

void SiteLink::on_stop() {
  if (!speaks_for_all()) alarm_.on_stop(whole_silence());
}

void SiteLink::on_echo(const RollEcho& echo) {
  store_new_servers();
  if (!alarm_.are_earlier_settled() && speaks_for_all()) alarm_.own_word().on_skip(run(), 0);
  alarm_.own_word().note_restarts();
  // It closes a roll only once every ACK that its memory knows of is safe.
  if (roll_.on_echo(echo, speaks_for_all(), outbox_) && !alarm_.are_earlier_settled())
    alarm_.settle_earlier();
}

bool SiteLink::has_last_word(RunId origin) const {
  const Run* first = ledger_.run(origin);
  if (!warrantor_.is_held()) {
    // A withdrawal takes nothing from what its memory knows, as long as no other host has had a warrant
    // since.
    const Warrant::Number own = ledger_.run(run())->warrant;
    const bool is_latest =
        warrantor_.was_issued_last(own) && !is_retired_ && !has_users_of_another_ledger(notice_);
    return (is_sealed(run()) && alarm_.are_earlier_settled()) ||
           (is_latest && alarm_.have_unsettled_had(own, first));
  }
  // No other host can have a user that attached under this warrant, nor can a run from before the user's.
  return (first != nullptr && first->warrant == warrantor_.number()) ||
         alarm_.have_unsettled_had(warrantor_.number(), first);
}

void SiteLink::answer(Phase phase) {
  using enum Withdrawn::Cause;
  // A drain is over only when the application has the blocks of the site's earlier users too.
  const bool has_left = is_sealed(run()) && !places_.has_orphans();
  // Until the store has the run's turn, a backup from before the run would pass for the latest. A retired one
  // begins only to hand over.
  const bool may_begin =
      is_present() && phase != Phase::kServing && !turn_.is_taking() && (warrantor_.is_held() || is_retired_);
  if (has_left || may_begin) {
    outbox_.add(Recorded{ledger_.head().base, has_left, warrantor_.is_held() ? warrantor_.number() : 0});
  } else if (!warrantor_.is_held() && !is_sealed(run())) {
    outbox_.add(Withdrawn{is_retired_                            ? kRetired
                          : is_out()                             ? kRemoved
                          : has_users_of_another_ledger(notice_) ? kAdopted
                                                                 : kStale});
  } else {
    return;
  }
  outbox_.flush();
}

void SiteLink::on_start(RunId run, const RunStart& start, const PairNotice& notice) {
  const Phase phase = notice.phase;
  const bool is_known = run == ledger_.head().present;
  const bool is_retired = context_.host.known_map().is_retired(outbox_.to(), start.folder);
  if (!is_known && (is_retired || start.is_retired)) return guest_.set_run(run);
  // A new user that took a lost one's generation would hide its gap.
  if (alarm_.awaits_lost_users() && boots_.now() < began_ + kToLearnLostUsers) return;
  // Each fresh run takes a generation.
  if (phase == Phase::kFresh && !is_known &&
      !is_released(std::max(start.least, ledger_.head().base + 1), context_.now))
    return;
  // A sealed run is a replay, unless its successor has gone and it has the address again. It then has to be
  // told what became of its users, and to seal anew.
  if (is_sealed(run) && this->run() != 0 && silence() < kSilentSlots) return;
  // One that cannot read the map would serve.
  const bool stays_idle = is_out() || (boots_.members().of(outbox_.to()).is_drained && !start.is_leaving);
  if (phase != Phase::kServing && !is_known &&
      (stays_idle || (boots_.now() < began_ + kServersPatience &&
                      (!boots_.has_heard_all() || alarm_.awaits_first_answers()))))
    return;
  // A new run costs a turn, and a new folder a change of the map. A removed site's folder replaces none.
  const bool has_moved = start.folder != 0 && start.folder != folder_ && !is_out();
  const bool is_new = !is_known && (!is_sealed(run) || ledger_.head().present != 0);
  if ((is_new || has_moved) && !starts_.take(context_.settings, context_.steady(context_.now))) return;
  outbox_.set_run(run);
  // The last one's clock may have been ahead.
  notice_.slot = slot_at(kLongAgo);
  if (has_moved) context_.host.turns().note_folder(index(), folder_ = start.folder);
  has_age_ = start.has_age;
  is_retired_ = is_retired;
  if (is_known) {
    // It takes Recorded as the word that the application knows its users.
    if (phase == Phase::kFresh) places_.announce_all(ledger_.head().base);
    if (alarm_.settle_unserved(start.unserved)) alarm_.on_runs();
    roll_.on_run(false);
  } else if (is_new) {
    record(run, start, notice);
  }
  // One that was given up starts over again and again, and would never let its orphans end.
  if (start.has_strays && !is_retired_ && !is_out()) places_.expect_strays();
}

void SiteLink::record(RunId run, const RunStart& start, const PairNotice& notice) {
  const Phase phase = notice.phase;
  const bool has_last_warrant = warrantor_.was_issued_last(notice.warrant);
  const bool is_blank = ledger_.is_blank() && ledger_.head().behind == Head::Behind::kNo;
  // Some ledger gave it its users.
  if (ledger_.is_blank() && phase != Phase::kFresh) ledger_.note_behind(Head::Behind::kBeganEmpty);
  if (has_users_of_another_ledger(notice)) {
    warrantor_.withdraw();
  } else if (phase != Phase::kServing && !(is_blank && phase == Phase::kFresh && !places_.has_users())) {
    warrantor_.issue(phase == Phase::kWaiting && has_last_warrant);
  }
  Generation base = ledger_.head().base;
  if (phase == Phase::kFresh && !context_.planted(PlantedBug::kReuseNumbers))
    base = is_blank && start.least == 0 && !places_.has_users() ? 0 : places_.orphan_all(start.least);
  // Two hosts take turns at the address, so a settled run may have served again unheard. This one's return
  // does not answer for that, nor for the users that its removal took, and run 0 stands for it until the
  // servers have.
  const RunId last = ledger_.head().present;
  if (ledger_.run(run) != nullptr && last != run && (last != 0 || !ledger_.run(run)->is_settled))
    ledger_.doubt_unknown_runs();
  // So it does for whichever runs had users before a ledger's first.
  if (ledger_.is_blank() && places_.has_orphans()) ledger_.doubt_unknown_runs();
  const Run* known = ledger_.run(run);
  const Warrant::Number warrant = phase != Phase::kServing ? warrantor_.number()
                                  : has_last_warrant       ? notice.warrant
                                                           : Warrant::kNone;
  ledger_.set_run({.id = run, .order = known != nullptr ? known->order : 0, .warrant = warrant});
  Head head = ledger_.head();
  if (std::exchange(head.present, run) != run) places_.on_run();
  head.base = base;
  ledger_.set_head(head);
  alarm_.settle_unserved(start.unserved);
  alarm_.on_runs();
  roll_.on_run(phase != Phase::kServing && alarm_.are_earlier_settled());
  if (phase == Phase::kFresh) places_.attach_all(base);
  recorded_by_ = calls_.last();
  turn_.renew();
}

void SiteLink::on_seal() {
  if (is_sealed(run()) || !places_.has_all_marked()) return;
  const Run& open = *ledger_.run(run());
  ledger_.set_run(
      {.id = run(), .order = open.order, .is_sealed = true, .is_settled = true, .warrant = open.warrant});
  recorded_by_ = calls_.last();
}

void SiteLink::on_stray(const CopyId& block, RunOutbox& outbox) {
  const Places::Reply reply = places_.on_stray(block);
  if (reply == Places::Reply::kConfirm) outbox.add(Confirm{block});
  if (reply == Places::Reply::kLacking) outbox.add(Lacking{block});
}

void SiteLink::give_up_present(Generation least) {
  // No run of this ledger has these users, so another ledger may be serving them.
  if (ledger_.head().present == 0) ledger_.doubt_unknown_runs();
  warrantor_.withdraw();
  warrantor_.store_again();
  const Generation base = places_.orphan_all(least);
  Head head = ledger_.head();
  head.present = 0;
  head.base = base;
  ledger_.set_head(head);
  alarm_.on_runs();
}

void SiteLink::watch_removal() {
  // A spare that has never been in has had no users.
  const node::Members::Term term = boots_.members().of(outbox_.to());
  const bool is_removed = term.is_out && term.since > 0;
  removed_slots_ = is_removed || (is_retired_ && is_serving()) ? removed_slots_ + 1 : 0;
  const RunId present = ledger_.head().present;
  // Servers refuse its open blocks, so it would never drain.
  const bool is_overdue = removed_slots_ == kSilentSlots && !is_sealed(run());
  const bool has_gone = is_overdue || std::min(removed_slots_, silence()) >= kSilentSlots ||
                        (present != 0 && is_sealed(present));
  if (removed_slots_ == 0 || !has_gone) return;
  if (present == 0 && (removed_slots_ % kSilentSlots != 0 || !places_.has_users())) return;
  // This costs a turn, and the site can name one run after another. A held warrant's start has paid for it.
  if (!is_overdue && !warrantor_.is_held() && !starts_.take(context_.settings, context_.steady(context_.now)))
    return;
  give_up_present(0);
  // If it is heard again it starts over, and so learns of its users' ends.
  if (is_overdue) outbox_.set_run(0);
}

bool SiteLink::is_serving() const {
  return is_present() && notice_.phase == Phase::kServing && !is_sealed(run()) && silence() < kSilentSlots;
}

bool SiteLink::is_unfinished(bool is_served) const {
  const Run* present = ledger_.run(ledger_.head().present);
  if (present == nullptr || present->is_settled) return !calls_.is_synced(recorded_by_);
  if (!is_served) return true;
  if (stopping_ == present->id) return handing_.waiting_bytes() > 0 || !places_.has_all_marked();
  // The servers would relay a silent site's blocks, unless this node is cut off from them too.
  bool has_heard_a_server = false;
  for (int server = 0; server < boots_.servers(); ++server)
    has_heard_a_server |= boots_.silence_of(server) + kAwaySlots < silence();
  return silence() >= kSilentSlots && !has_heard_a_server;
}

// A backup from before a server came would not ask that one to vouch, so it must not pass for the latest.
void SiteLink::store_new_servers() {
  if (ledger_.take_news_of_servers()) {
    turn_.renew();
    roll_.hold_back(true);
  } else if (!turn_.is_taking()) {
    roll_.hold_back(false);
  }
}

void SiteLink::follow_store() {
  store_new_servers();
  alarm_.accept(turn_.tick(alarm_.pages()), whole_silence(), run() == 0 || silence() > kSilentSlots);
  if (const std::optional<Witnesses> servers = inquiry_.take_doubt()) {
    silence_before_ = inquiry_.has_asked_site_in_vain() ? Alarm::kSilentSite : 0;
    alarm_.on_unproven_ledger(*servers, has_heard_ ? 0 : silence_before_);
  }
}

void SiteLink::tick(std::int64_t& questions, std::optional<Intake> intake) {
  watch_removal();
  const Run* present = ledger_.run(ledger_.head().present);
  if (!alarm_.are_earlier_settled() || (present != nullptr && !present->is_settled)) {
    roll_.follow_drains(!warrantor_.is_held() && warrantor_.is_stored());
    // Its own roll still has that server, which may be called back, serve it and restart unheard.
    if (silence() >= kAwaySlots && warrantor_.is_held() && roll_.has_drained() &&
        alarm_.ask_whether_gone(silence()))
      warrantor_.withdraw();
  }
  places_.disown_rivalled(heard_);
  if (places_.take_news_of_disowning()) warrantor_.withdraw_from_rivals();
  if (present != nullptr && present->is_settled) warrantor_.withdraw();
  roll_.strike_former_boots();
  warrantor_.tick(roll_);
  alarm_.tick(whole_silence(), is_serving() && speaks_for_all(), questions);
  // Sites take turns.
  const Slot turn = boots_.now() + index() / context_.settings.uppers;
  if (turn % kWantSlots == 0) places_.want_missing(outbox_);
  if (turn % kEchoSlots != 0) return;
  // A site that starts reports to the node that it is dealt to. A spare may have no address.
  if (outbox_.tenure().term != 0 && (!has_heard_ || silence() > kWantSlots) &&
      (!is_out() || boots_.members().of(outbox_.to()).since > 0))
    greet(false);
  places_.tell_safe(outbox_);
  if (intake && is_serving()) outbox_.add(*intake);
  // Even with nothing to echo, the site must know that it is heard.
  if (std::exchange(owes_answer_, false) && outbox_.empty()) outbox_.add(Hello{true});
  outbox_.flush();
}

}  // namespace ranpool::upper
