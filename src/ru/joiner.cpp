#include "ru/joiner.h"

namespace ranpool::ru {
namespace {
constexpr Slot kAskEveryTicks = 2;
}

Joiner::Joiner(protocol::Context& context, Mac& mac, KeptSamples& kept, MarkReporter& marks)
    : context_(context),
      mac_(mac),
      kept_(kept),
      marks_(marks),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      places_(context.settings.users_per_site()),
      life_(context.host.life()) {
  begin(false);
}

void Joiner::on_heard() {
  absence_.on_heard();
  if (std::exchange(life_, context_.host.life()) != life_) rejoin();
}

void Joiner::begin(bool resumes) {
  resumes_ = resumes;
  next_place_ = 0;
  ++attempt_;
  context_.counters.set(node::Counter::joining, 1);
}

void Joiner::renew() {
  kept_.set_joined(false);
  begin(false);
}

void Joiner::on_added(node::MapVersion since) {
  if (since > std::exchange(since_, std::max(since_, since))) rejoin();
}

void Joiner::tick() {
  const node::KnownMap& map = context_.host.known_map();
  if (const std::uint64_t changes = map.changes(); std::exchange(map_changes_, changes) != changes) {
    const node::Members::Term term = map.members().of(context_.self);
    is_removed_ = term.is_out;
    if (!term.is_out) on_added(term.since);
  }
  if (standing() == Standing::kHandingOver && marks_.is_all_safe()) renew();
  context_.counters.set(node::Counter::joining, is_joining() ? 1 : 0);
  if (is_asking() && ticks_++ % kAskEveryTicks == 0) ask();
}

void Joiner::ask() {
  outbox_.add(protocol::Join{upper_, attempt_, since_, next_place_, !kept_.has_joined(), resumes_});
  outbox_.flush();
}

void Joiner::on_upper(Boot boot) {
  if (absence_.end()) rejoin();
  if (std::exchange(upper_, boot) == boot || !is_asking()) return;
  // Its new life may move the places on again.
  next_place_ = 0;
  ask();
}

void Joiner::on_introduction(const protocol::Introduction& said) {
  if (said.lineage < upper_lineage_ && !said.is_new) {
    outbox_.add(protocol::Outranked{upper_});
  } else {
    upper_lineage_ = said.lineage;
    outbox_.add(protocol::Recognition{upper_});
  }
  outbox_.flush();
}

// The MAC's memory can only be older than the truth if it was restored from a copy.
bool Joiner::is_behind(const protocol::Place& place) {
  const UserId user = place.safe.user;
  const Seq mark = mac_.mark(user);
  // Every block that was sent and is not below the mark has its samples kept.
  const bool unknown_block = place.after > mark && count_of(place.after) > 0 &&
                             generation_of(place.after) >= generation_of(place.safe.seq) &&
                             kept_.find({user, place.after - 1}) == nullptr;
  return (place.mark > mac_.given_up_until(user) && count_of(place.mark) > 0) || unknown_block;
}

// A departure does not count, since its Leave may never have been sent. If it was, and the application has
// not gone back, the Welcome has moved the place on.
std::uint64_t Joiner::generations() const {
  std::uint64_t sum = 0;
  const UserId first = context_.self.index() * places_;
  for (UserId user = first; user < first + places_; ++user)
    sum += generation_of(std::max(mac_.mark(user), marks_.safe(user)));
  return sum;
}

// By more than the end of a user that has left. Another process may then have had users there.
bool Joiner::has_moved_on(const protocol::Place& place) const {
  const Seq next = first_seq(generation_of(mac_.mark(place.safe.user)) + 1);
  const Seq furthest = std::max({place.safe.seq, place.mark, place.after});
  return furthest > next || (furthest == next && std::ranges::count(mac_.departures(), place.safe.user) == 0);
}

// An orphan's cursor may pass the mark, by blocks that were sent or by a gap of unknown length.
bool Joiner::is_foreign(const protocol::BlockId& safe) {
  const auto& [user, seq] = safe;
  if (seq <= mac_.given_up_until(user) || seq <= marks_.safe(user) || seq == last_seq_of(seq)) return false;
  return count_of(seq) == 0 ? has_moved_on({safe}) : kept_.find({user, seq - 1}) == nullptr;
}

bool Joiner::on_safe(const protocol::BlockId& safe) {
  if (safe.user - context_.self.index() * places_ >= places_) return false;
  // A vacancy skips no number that is still to be used.
  if (!is_foreign(safe) || (count_of(safe.seq) == 0 && kept_.is_empty())) return marks_.on_safe(safe);
  if (!is_asking()) rejoin();
  return true;
}

// Either the cursors are another run's or this memory is old, and only the upper node may know which. Its
// samples may be the last copy of blocks that the application lacks, so it keeps them until then.
bool Joiner::disown(Bytes places) {
  if (!kept_.has_joined() || kept_.is_in_doubt() || kept_.is_empty()) return false;
  bool disowns = false;
  protocol::for_each_entry<protocol::Place>(places, [&](const protocol::Place& place) {
    if (!is_foreign(place.safe)) return;
    disowns = true;
    const UserId user = place.safe.user;
    const Seq after = std::max(mac_.given_up_until(user), kept_.after_last(user));
    outbox_.add(protocol::Disowned{upper_, place.safe, after});
  });
  outbox_.flush();
  return disowns;
}

bool Joiner::on_welcome(const protocol::Welcome& welcome, Bytes places) {
  if (welcome.next > places_ || welcome.next <= welcome.first) return false;
  if (!is_asking() || welcome.site != context_.boot || welcome.first != next_place_ ||
      welcome.attempt != attempt_) {
    return true;
  }
  const auto is_ours = [&](const protocol::Place& place) {
    return context_.settings.site_of_user(place.safe.user) == context_.self.index();
  };
  if (!protocol::for_each_entry<protocol::Place>(places, is_ours)) return false;
  // No start serves without a Welcome, so this memory is the newest.
  if (kept_.is_in_doubt() && welcome.earlier != 0 && welcome.earlier == kept_.stopped_start())
    kept_.set_joined(true);
  const auto is_as_it_was = [&](const protocol::Place& place) {
    return !has_moved_on(place) && !is_foreign(place.safe);
  };
  if (resumes_ && !protocol::for_each_entry<protocol::Place>(places, is_as_it_was)) {
    begin(false);
    ask();
    return true;
  }
  if (!welcome.is_vouched && welcome.orphaned <= kept_.orphaned() && disown(places)) return true;
  bool behind = false;
  protocol::for_each_entry<protocol::Place>(places, [&](const protocol::Place& place) {
    behind |= kept_.has_joined() && !resumes_ && is_behind(place);
    marks_.on_safe(place.safe);
  });
  next_place_ = welcome.next;
  has_orphans_ = welcome.has_orphans;
  // Another start, with another memory, may have served since. If the application was restored from before
  // that, only the servers know of the users that it ended.
  const bool is_trusted = kept_.has_joined() && !kept_.is_in_doubt();
  if (behind || (is_trusted && welcome.renewed > kept_.orphaned())) {
    renew();
  } else if (is_trusted && !resumes_ && !is_asking() && generations() < welcome.generations) {
    kept_.set_in_doubt();
  }
  if (is_asking()) {
    ask();
  } else if (!kept_.is_in_doubt()) {
    kept_.set_orphaned(std::max(kept_.orphaned(), welcome.orphaned));
    kept_.set_joined(true);
    resumes_ = true;
    context_.counters.set(node::Counter::joining, 0);
  }
  return true;
}

}  // namespace ranpool::ru
