#include "ru/mark_reporter.h"

#include "node/air_clock.h"
#include "protocol/pause_messages.h"

namespace ranpool::ru {
namespace {
constexpr Slot kRepeatSlots = 4;
// Echoes wait up to four slots. What no block waits for is not repeated sooner.
constexpr Slot kEchoSlots = 4;
constexpr Slot kSweepSlots = 32;
// An upper node answers any report within a few slots.
constexpr Slot kSilentSlots = 32;
// A tenure that has been silent for so long excludes no other.
constexpr Slot kTenureSlots = slot_at(millis(50));
// Of each list, in one report. A silent node may still hear, so it gets a few.
constexpr std::size_t kMostRepeats = 256;
constexpr std::size_t kMostRepeatsInSilence = 8;
// Of the site's even share of the link, which all sites may want at once.
constexpr double kRepeatsShare = 0.25;
// So many that wait for a sync cost the link nothing worth saving.
constexpr std::size_t kFewWaiting = 32;
}  // namespace

MarkReporter::MarkReporter(protocol::Context& context, Mac& mac, KeptSamples& kept, Run& run, SiteRoll& roll)
    : context_(context),
      mac_(mac),
      kept_(kept),
      run_(run),
      roll_(roll),
      turnover_(context, mac),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      most_bytes_(static_cast<std::size_t>(context.settings.link_gbps * kSlotTime / 8 /
                                           context.settings.sites * kRepeatsShare)),
      first_user_(context.self.index() * context.settings.users_per_site()),
      users_(context.settings.users_per_site()),
      tenure_{static_cast<std::uint16_t>(context.self.index()),
              static_cast<std::uint16_t>(outbox_.to().index())} {
  unechoed_.reserve(users_.size());
  leaving_.reserve(users_.size());
  start_over();
  for (UserId user = first_user_; user - first_user_ < users_.size(); ++user) {
    // What is left of the place's earlier users was acknowledged, or it would have gone with them.
    kept_.release({user, first_seq(generation_of(mac_.mark(user)))},
                  [](const auto& /*block*/) { return true; });
    // Only a Safe frees a block below the mark. The first release kept none.
    const Seq mark = mac_.mark(user);
    const KeptSamples::Block* oldest = kept_.first_from({user, first_seq(generation_of(mark))});
    if (run_.splice(user).origin != 0 && (oldest == nullptr || oldest->id.seq >= mark)) on_safe({user, mark});
    update_safety(user);
  }
}

void MarkReporter::list(UserId user) {
  if (!std::exchange(users_[user - first_user_].listed, true)) unechoed_.push_back(user);
}

void MarkReporter::start_over() {
  outbox_.set_run(run_.id());
  turnover_.doubt_all();
  is_named_ = false;
  run_.doubt_seal();
  news_ = true;
  for (UserId index = 0; index < users_.size(); ++index) {
    users_[index].echoed.reset();
    users_[index].is_leave_echoed = false;
    list(first_user_ + index);
  }
}

void MarkReporter::update_safety(UserId id) {
  User& user = users_[id - first_user_];
  const Seq mark = mac_.mark(id);
  const bool unsafe = mark > user.safe && count_of(mark) > 0;
  unsafe_users_ += (unsafe ? 1 : 0) - (std::exchange(user.unsafe, unsafe) ? 1 : 0);
  context_.counters.set(node::Counter::unsafe_users, unsafe_users_);
}

void MarkReporter::on_mark_moved(UserId user) {
  list(user);
  users_[user - first_user_].due = true;
  update_safety(user);
  news_ = true;
}

bool MarkReporter::on_upper(const node::Envelope& envelope, const protocol::Tenure& tenure) {
  // Terms go back with the map's store. No upper node takes a site's word for a higher one, so the site
  // yields.
  const bool has_lapsed = tenure.term != 0 && reports_ - upper_heard_ > kTenureSlots;
  if (tenure_.excludes(tenure) && !has_lapsed) return false;
  if (const protocol::Tenure last = std::exchange(tenure_, tenure);
      last.term != tenure.term || last.upper != tenure.upper) {
    outbox_.readdress(envelope.from);
    turnover_.hand_over(tenure.first_slot);
  }
  turnover_.on_upper(envelope);
  upper_heard_ = reports_;
  if (const Boot reader = protocol::reader_of(envelope.boot, tenure.term);
      std::exchange(upper_, reader) != reader)
    start_over();
  return true;
}

bool MarkReporter::is_silent() const { return reports_ - upper_heard_ > kSilentSlots; }

bool MarkReporter::is_all_echoed() {
  const auto is_unechoed = [&](UserId id) { return mac_.mark(id) > users_[id - first_user_].echoed; };
  if (std::ranges::any_of(unechoed_, is_unechoed)) return false;
  if (!is_silent()) return true;
  users_.front().echoed.reset();
  list(first_user_);
  return false;
}

bool MarkReporter::on_echo(const protocol::BlockId& mark) {
  const UserId index = mark.user - first_user_;
  if (index >= users_.size()) return false;
  if (generation_of(mark.seq) != generation_of(mac_.mark(mark.user))) return true;
  users_[index].echoed = std::max(users_[index].echoed.value_or(0), mark.seq);
  users_[index].is_leave_echoed |= users_[index].left_at == mark.seq;
  turnover_.on_reached(mark);
  return true;
}

// Before the MAC moves on, while it still knows which blocks had an ACK. So all that is kept below a mark had
// one, after a crash too. A cursor that was imported for run 0 may be wrong, and frees nothing. Nor
// does any cursor free a block that an earlier run began: if the site's state has been rolled back, that run
// may have given it up.
void MarkReporter::release(const protocol::BlockId& end, Seq safe) {
  kept_.release(end, [&](const KeptSamples::Block& block) {
    const auto& [user, seq] = block.id;
    return (seq >= safe || block.run == 0 || block.origin.is_resent) &&
           (seq < mac_.mark(user) || mac_.is_acked(user, seq));
  });
  roll_.on_safe(end);
}

protocol::GivenUp MarkReporter::given_up(UserId user) const {
  protocol::GivenUp said{run_.splice(user), mac_.given_up_until(user)};
  for (Seq seq = said.until; seq < mac_.next_seq(user); ++seq) {
    const bool is_acked = mac_.is_acked(user, seq);
    if (!is_acked && !mac_.has_given_up(user, seq)) break;
    (is_acked ? said.acked : said.given_up) |= std::uint64_t{1} << (seq - said.until);
  }
  return said;
}

bool MarkReporter::on_safe(const protocol::BlockId& said) {
  if (said.user - first_user_ >= users_.size()) return false;
  if (generation_of(said.seq) != generation_of(mac_.mark(said.user))) return true;
  // It cannot be of this run's blocks beyond what the run has told.
  const protocol::BlockId safe{said.user, std::min(said.seq, given_up(said.user).end())};
  User& user = users_[safe.user - first_user_];
  release(safe, safe.seq);
  for (Seq gap = mac_.mark(safe.user), passed = 0; (passed = mac_.on_safe(safe.user, safe.seq)) > 0;
       gap = mac_.mark(safe.user)) {
    context_.count(node::Counter::mac_gave_up, static_cast<std::int64_t>(passed));
    run_.on_passed({safe.user, gap + passed});
    on_mark_moved(safe.user);
  }
  answered_ += safe.seq > user.safe && std::exchange(user.swept, false) ? 1 : 0;
  user.safe = std::max(user.safe, safe.seq);
  user.stalled = false;
  update_safety(safe.user);
  return true;
}

bool MarkReporter::on_vacancy(const protocol::Vacancy& vacancy) {
  const auto& [id, first] = vacancy.block;
  if (id - first_user_ >= users_.size() || count_of(first) != 0) return false;
  if (const Seq mark = mac_.mark(id); first > mark) {
    User& user = users_[id - first_user_];
    release(vacancy.block, generation_of(vacancy.safe) == generation_of(mark) ? vacancy.safe : 0);
    if (kept_.first_from({id, first_seq(generation_of(mark))}) == nullptr) mac_.on_safe(id, mark);
    run_.attach(vacancy.block);
    turnover_.on_vacancy(vacancy.block);
    answered_ += std::exchange(user.swept, false) ? 1 : 0;
    user.echoed.reset();
    user.stalled = false;
    on_mark_moved(id);
  }
  turnover_.on_reached(vacancy.block);
  return true;
}

// The upper node says only once that a block is safe or a place vacant, unless it is asked again. Asking is
// of no use while its application cannot sync, so it grows only with the answers.
void MarkReporter::sweep() {
  const std::size_t most = kFewWaiting + 2 * std::exchange(answered_, 0);
  // A removed site gets no Vacancy, so those who wait for one must not take the others' turns.
  sweep_those(true, next_unsafe_, most);
  sweep_those(false, next_unvacated_, most);
}

void MarkReporter::sweep_those(bool unsafe, std::size_t& next, std::size_t left) {
  const std::size_t first = next;
  for (std::size_t step = 0; step < users_.size(); ++step) {
    const std::size_t index = (first + step) % users_.size();
    const auto id = static_cast<UserId>(first_user_ + index);
    User& user = users_[index];
    if (user.unsafe != unsafe) continue;
    user.swept = false;
    const bool waits = user.unsafe || has_echoed_leave(id);
    if (!std::exchange(user.stalled, waits) || !waits || left == 0) continue;
    // One that has not been echoed is being repeated already.
    if (user.echoed < mac_.mark(id)) continue;
    if (--left == 0) next = index + 1;
    user.swept = true;
    user.is_leave_echoed = false;
    if (!user.unsafe) continue;
    user.echoed.reset();
    list(id);
  }
}

template <typename Entry, typename Users, typename Repeat>
void MarkReporter::take_turns(const Users& users, std::size_t& next, Repeat repeat) {
  const std::size_t most =
      std::clamp(is_silent() ? 0 : most_bytes_ / wire_size<Entry>(), kMostRepeatsInSilence, kMostRepeats);
  if (users.size() <= most) next = 0;
  for (std::size_t left = std::min(users.size(), most); left > 0; --left) {
    if (next >= users.size()) next = 0;
    repeat(users[next++]);
  }
  news_ |= !is_silent() && users.size() > most;
}

void MarkReporter::report_marks() {
  std::erase_if(unechoed_, [&](UserId id) {
    User& user = users_[id - first_user_];
    user.listed = mac_.mark(id) > user.echoed;
    return !user.listed;
  });
  take_turns<protocol::Splice>(unechoed_, next_mark_, [&](UserId id) {
    User& user = users_[id - first_user_];
    user.due |= count_of(mac_.mark(id)) > 0 || reports_ >= user.mark_sent + kEchoSlots;
  });
  std::erase_if(unechoed_, [&](UserId id) {
    User& user = users_[id - first_user_];
    if (!std::exchange(user.due, false)) return false;
    user.mark_sent = reports_;
    if (const protocol::Splice splice = run_.splice(id); splice.origin == run_.id() && splice.passed == 0) {
      outbox_.add(protocol::Mark{splice.block});
    } else {
      outbox_.add(splice);
    }
    user.listed = !context_.planted(protocol::PlantedBug::kMarksOnce);
    return !user.listed;
  });
}

bool MarkReporter::has_echoed_leave(UserId id) const {
  const User& user = users_[id - first_user_];
  return user.is_leave_echoed && user.left_at == mac_.mark(id);
}

void MarkReporter::report_leaves() {
  const std::span<const UserId> departures = mac_.departures();
  leaving_.clear();
  for (const UserId id : departures) {
    if (departures.size() <= kFewWaiting || !has_echoed_leave(id)) leaving_.push_back(id);
  }
  take_turns<protocol::Leave>(leaving_, next_leave_, [&](UserId id) {
    User& user = users_[id - first_user_];
    if (reports_ < user.leave_sent + kEchoSlots) return;
    const Seq mark = mac_.mark(id);
    if (std::exchange(user.left_at, mark) != mark) user.is_leave_echoed = false;
    user.leave_sent = reports_;
    outbox_.add(protocol::Leave{run_.splice(id)});
  });
}

void MarkReporter::report(Slot slot, protocol::Pair pair) {
  if (served_in_ && slot - *served_in_ >= protocol::Pauses::kLeast) ++pauses_;
  served_in_ = run_.is_serving() && node::AirClock::is_set(context_.now) ? std::optional(slot) : std::nullopt;
  if (++reports_ % kSweepSlots == 0 && (unsafe_users_ > 0 || !mac_.departures().empty())) sweep();
  strays_due_ |= reports_ % kSweepSlots == 0 && kept_.has_strays();
  if (!news_ && pair == notice_.pair && slot < notice_.slot + kRepeatSlots) return;
  news_ = false;
  if (judged_pauses_ < pauses_) outbox_.add(protocol::Pauses{pauses_});
  if (!is_named_ && upper_ != 0) run_.on_asking();
  if (!is_named_)
    outbox_.add(protocol::RunStart{
        upper_, context_.host.folder_id(), run_.least_generation(),
        context_.host.duty(context_.self).is_leaving(), context_.host.memory_age() != nullptr,
        run_.phase() == Run::Phase::kFresh ? !kept_.is_empty() : kept_.has_strays(),
        context_.host.known_map().is_retired(context_.self, context_.host.folder_id()), run_.unserved()});
  notice_ = {slot, pair, run_.phase(), roll_.echo(), 0, run_.warrant()};
  // The duty follows the map, so it is read second.
  const node::MapVersion version = context_.host.known_map().version();
  if (context_.host.duty(context_.self).has_left()) notice_.left = version;
  outbox_.add(notice_);
  context_.host.history().record(history::Report(context_.self, context_.boot, slot));
  if (run_.phase() == Run::Phase::kFresh && !run_.is_recorded() && !run_.is_replaced())
    return outbox_.flush();
  report_marks();
  take_turns<protocol::GivenUp>(mac_.giving_up(), next_given_up_, [&](UserId user) {
    if (const protocol::GivenUp said = given_up(user); said.until > said.mark.block.seq) outbox_.add(said);
  });
  report_leaves();
  if (std::exchange(strays_due_, false)) {
    kept_.next_strays(is_silent() ? kMostRepeatsInSilence : kMostRepeats,
                      [&](const KeptSamples::Block& block) { outbox_.add(protocol::Stray{block.copy()}); });
  }
  if (run_.is_sealed() && !run_.is_seal_recorded() && unechoed_.empty() && !kept_.has_strays())
    outbox_.add(protocol::Seal{upper_});
  if (!run_.is_sealed() && node::Duty::is_to_stop(context_.host.duty(context_.self).order()))
    outbox_.add(protocol::Seal{});
  outbox_.flush();
}

}  // namespace ranpool::ru
