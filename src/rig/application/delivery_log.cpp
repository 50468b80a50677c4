#include "rig/application/delivery_log.h"

#include "history/digest.h"
#include "rig/application/downlink_source.h"

namespace ranpool::rig {

DeliveryLog::State::State(const protocol::Settings& settings, int upper, SurvivingLayout& layout)
    : totals(layout.take<Totals>()),
      log(layout.take<UndoLog::State>()),
      cursors(layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site())),
      synced(layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site())) {}

DeliveryLog::DeliveryLog(const protocol::Settings& settings, int upper, const State& state,
                         history::Recorder& history)
    : settings_(settings), upper_(upper), state_(state), log_(state.log.front(), history) {
  state_.totals.front().published = state_.totals.front().delivered;
}

std::size_t DeliveryLog::place_of(UserId user) const {
  const int users = settings_.users_per_site();
  return settings_.site_of_user(user) / settings_.uppers * users + user % users;
}

UserId DeliveryLog::user_at(std::size_t place) const {
  const std::size_t users = settings_.users_per_site();
  return static_cast<UserId>((place / users * settings_.uppers + upper_) * users + place % users);
}

void DeliveryLog::start_from(const std::function<Seq(UserId)>& cursor) {
  for (std::size_t place = 0; place < state_.synced.size(); ++place)
    state_.synced[place] = cursor(user_at(place));
  state_.totals.front().rewinding = true;
}

// After a mere crash the host still has what was written, and syncs it now.
void DeliveryLog::start() {
  if (!state_.totals.front().rewinding) start_from([&](UserId user) { return handed_over(user); });
}

void DeliveryLog::start_from_disk(std::span<const Seq> saved) {
  start_from([&](UserId user) { return std::max(saved[place_of(user)], synced(user)); });
}

// Not at the start, when there is no time to date it by.
void DeliveryLog::rewind(Nanos now) {
  Totals& totals = state_.totals.front();
  if (!totals.rewinding.load(std::memory_order_relaxed)) return;
  for (std::size_t place = 0; place < state_.synced.size(); ++place) {
    const Seq synced = state_.synced[place];
    if (state_.cursors[place] <= synced && !records_start_) {
      state_.cursors[place] = synced;
      continue;
    }
    log_.edit(state_.cursors[place]) = synced;
    log_.commit(history::Rewind{user_at(place), synced, now});
  }
  totals.rewinding = false;
}

void DeliveryLog::move(UserId user, Seq cursor, Nanos now) {
  rewind(now);
  log_.edit(state_.cursors[place_of(user)]) = cursor;
  unsynced_.push_back({user, cursor});
}

void DeliveryLog::deliver(UserId user, Seq seq, Bytes block, Nanos now, bool in_doubt) {
  Totals& totals = state_.totals.front();
  move(user, seq + 1, now);
  ++log_.edit(totals.delivered);
  log_.commit(history::Deliver{user, seq, history::digest(block), now, in_doubt});
  totals.published.store(totals.delivered, std::memory_order_release);
}

void DeliveryLog::gap(UserId user, Seq seq, Seq next, Nanos now) {
  move(user, next, now);
  log_.commit(history::Gap{user, seq, next, now});
}

void DeliveryLog::end(UserId user, Seq next, Nanos now) {
  rewind(now);
  const Seq last = handed_over(user);
  move(user, next, now);
  log_.commit(history::Ending{user, last, history::Ending::Step::kEnded, now});
}

void DeliveryLog::sync(std::size_t but, Nanos now) {
  rewind(now);
  for (; unsynced_.size() > but; unsynced_.pop_front())
    state_.synced[place_of(unsynced_.front().user)] = unsynced_.front().seq;
}

}  // namespace ranpool::rig
