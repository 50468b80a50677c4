#include "ru/mark_reporter.h"

namespace ranpool::ru {
namespace {
constexpr Slot kRepeatSlots = 4;
constexpr Slot kSweepSlots = 32;
// An upper node answers any report within a few slots.
constexpr Slot kSilentSlots = 32;
// Of each list, in one report. A silent node may still hear, so it gets a few.
constexpr std::size_t kMostRepeats = 256;
constexpr std::size_t kMostRepeatsInSilence = 8;
// So many that wait for a sync cost the link nothing worth saving.
constexpr std::size_t kFewWaiting = 32;
}  // namespace

MarkReporter::MarkReporter(protocol::Context& context, Mac& mac, KeptSamples& kept, SiteView& view)
    : context_(context),
      mac_(mac),
      kept_(kept),
      view_(view),
      turnover_(context, mac),
      outbox_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))),
      first_user_(context.self.index() * context.settings.users_per_site()),
      users_(context.settings.users_per_site()) {
  unechoed_.reserve(users_.size());
  leaving_.reserve(users_.size());
  list_all();
  for (UserId index = 0; index < users_.size(); ++index) update_safety(first_user_ + index);
}

void MarkReporter::list(UserId user) {
  if (!std::exchange(users_[user - first_user_].listed, true)) unechoed_.push_back(user);
}

void MarkReporter::list_all() {
  for (UserId index = 0; index < users_.size(); ++index) {
    users_[index].echoed = 0;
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

void MarkReporter::on_ack(const protocol::BlockId& block) {
  Seq& acked = users_[block.user - first_user_].acked;
  acked = std::max(acked, block.seq + 1);
  on_mark_moved(block.user);
}

void MarkReporter::on_mark_moved(UserId user) {
  list(user);
  users_[user - first_user_].due = true;
  update_safety(user);
  news_ = true;
}

void MarkReporter::on_upper(const node::Envelope& envelope) {
  turnover_.on_upper(envelope);
  upper_heard_ = reports_;
  if (std::exchange(upper_, envelope.boot) != envelope.boot) list_all();
}

bool MarkReporter::on_echo(const protocol::BlockId& mark) {
  const UserId index = mark.user - first_user_;
  if (index >= users_.size()) return false;
  users_[index].echoed = std::max(users_[index].echoed, mark.seq);
  users_[index].is_leave_echoed |= users_[index].left_at == mark.seq;
  turnover_.on_reached(mark);
  return true;
}

bool MarkReporter::on_safe(const protocol::BlockId& safe) {
  if (safe.user - first_user_ >= users_.size()) return false;
  User& user = users_[safe.user - first_user_];
  if (user.acked > user.safe && generation_of(safe.seq) > generation_of(user.acked) &&
      std::ranges::count(mac_.departures(), safe.user) == 0)
    overtaken_.push_back({safe.user, user.acked - 1});
  turnover_.on_reached(safe);
  if (count_of(safe.seq) == 0) turnover_.on_vacancy(safe);
  if (const Seq passed = mac_.on_safe(safe.user, safe.seq); passed > 0) {
    context_.count(node::Counter::mac_gave_up, static_cast<std::int64_t>(passed));
    on_mark_moved(safe.user);
  }
  answered_ += safe.seq > user.safe && std::exchange(user.swept, false) ? 1 : 0;
  user.safe = std::max(user.safe, safe.seq);
  user.stalled = false;
  kept_.release(safe);
  view_.on_safe(safe);
  update_safety(safe.user);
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
    user.echoed = 0;
    list(id);
  }
}

template <typename Users, typename Repeat>
void MarkReporter::take_turns(const Users& users, std::size_t& next, Repeat repeat) {
  const bool is_silent = reports_ - upper_heard_ > kSilentSlots;
  const std::size_t most = is_silent ? kMostRepeatsInSilence : kMostRepeats;
  if (users.size() <= most) next = 0;
  for (std::size_t left = std::min(users.size(), most); left > 0; --left) {
    if (next >= users.size()) next = 0;
    repeat(users[next++]);
  }
  news_ |= !is_silent && users.size() > most;
}

void MarkReporter::report_marks() {
  std::erase_if(unechoed_, [&](UserId id) {
    User& user = users_[id - first_user_];
    // Even a user with no block shows an application that has gone back which users it lacks.
    user.listed = mac_.mark(id) > user.echoed;
    return !user.listed;
  });
  take_turns(unechoed_, next_mark_, [&](UserId id) { users_[id - first_user_].due = true; });
  std::erase_if(unechoed_, [&](UserId id) {
    User& user = users_[id - first_user_];
    if (!std::exchange(user.due, false)) return false;
    outbox_.add(protocol::Mark{{id, mac_.mark(id)}});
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
  take_turns(leaving_, next_leave_, [&](UserId id) {
    User& user = users_[id - first_user_];
    const Seq mark = mac_.mark(id);
    if (std::exchange(user.left_at, mark) != mark) user.is_leave_echoed = false;
    outbox_.add(protocol::Leave{{id, mark}});
  });
}

void MarkReporter::report(Slot slot, protocol::Pair pair, Standing standing, std::uint32_t awaits) {
  const bool joining = standing != Standing::kJoined;
  if (++reports_ % kSweepSlots == 0 && (unsafe_users_ > 0 || !mac_.departures().empty())) sweep();
  if (!news_ && pair == notice_.pair && slot < notice_.slot + kRepeatSlots) return;
  news_ = joining;
  notice_ = {slot, pair, !joining, view_.report(), 0, awaits};
  // The duty follows the map, so it is read second.
  const node::MapVersion version = context_.host.known_map().version();
  if (context_.host.duty(context_.self).has_left()) notice_.left = version;
  outbox_.add(notice_);
  for (const protocol::BlockId& block : overtaken_) outbox_.add(protocol::Overtaken{upper_, block});
  context_.host.history().record(history::Report(context_.self, context_.boot, slot));
  if (standing == Standing::kAsking) return outbox_.flush();
  report_marks();
  // What lies above an old mark may have been acknowledged since.
  if (joining) return outbox_.flush();
  take_turns(mac_.giving_up(), next_given_up_, [&](UserId user) {
    const protocol::GivenUp given_up{{user, mac_.mark(user)}, mac_.given_up_until(user)};
    if (given_up.next > given_up.block.seq) outbox_.add(given_up);
  });
  report_leaves();
  outbox_.flush();
}

}  // namespace ranpool::ru
