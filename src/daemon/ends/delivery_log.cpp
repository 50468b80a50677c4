#include "daemon/ends/delivery_log.h"

#include "history/digest.h"

namespace ranpool::daemon {

int sites_of_upper(const protocol::Settings& settings, int upper) {
  return (settings.sites - upper + settings.uppers - 1) / settings.uppers;
}

UpperState::UpperState(const protocol::Settings& settings, int upper, SurvivingLayout&& layout)
    : log(settings, upper, layout), next_slot(layout.take<std::atomic<Slot>>()), size(layout.size()) {}

bool UpperState::begin_slot(Slot first, Slot slot, Nanos end_of_traffic) const {
  if (slot < first || slot_start(slot) >= end_of_traffic) return false;
  next_slot.front().store(slot + 1, std::memory_order_relaxed);
  return true;
}

DeliveryLog::State::State(const protocol::Settings& settings, int upper, SurvivingLayout& layout)
    : totals(layout.take<Totals>()),
      log(layout.take<UndoLog::State>()),
      cursors(
          layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site() * (1 + kMostAside))),
      synced(
          layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site() * (1 + kMostAside))) {}

DeliveryLog::DeliveryLog(const protocol::Settings& settings, int upper, const State& state,
                         history::Recorder& history)
    : settings_(settings),
      upper_(upper),
      state_(state),
      places_(state.cursors.size() / (1 + kMostAside)),
      log_(state.log.front(), history) {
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

std::vector<Seq> DeliveryLog::aside_in(std::span<const Seq> cursors, UserId user) const {
  std::vector<Seq> aside;
  const std::size_t place = place_of(user);
  for (std::size_t index = place + places_; index < cursors.size(); index += places_) {
    // A disk gets this one before the place's, which makes it count.
    if (cursors[index] != 0 && generation_of(cursors[index] - 1) < generation_of(cursors[place]))
      aside.push_back(cursors[index] - 1);
  }
  return aside;
}

std::size_t DeliveryLog::index_of(UserId user, Seq seq) const {
  const std::size_t place = place_of(user);
  if (generation_of(seq) >= generation_of(state_.cursors[place])) return place;
  std::size_t index = place + places_;
  const auto is_its = [&](Seq word) { return word != 0 && generation_of(word - 1) == generation_of(seq); };
  while (index < state_.cursors.size() && !is_its(state_.cursors[index])) index += places_;
  return index < state_.cursors.size() ? index : place;
}

void DeliveryLog::start_from(const std::function<Seq(UserId)>& cursor,
                             const std::function<std::vector<Seq>(UserId)>& aside) {
  for (std::size_t place = 0; place < places_; ++place) {
    const std::vector<Seq> own = aside(user_at(place));
    for (std::size_t row = 0; row < kMostAside; ++row)
      state_.synced[place + (row + 1) * places_] = row < own.size() ? own[row] + 1 : 0;
    state_.synced[place] = cursor(user_at(place));
  }
  state_.totals.front().rewinding = true;
}

// After a mere crash the host still has what was written, and syncs it now.
void DeliveryLog::start() {
  if (state_.totals.front().rewinding) return;
  std::ranges::copy(state_.cursors, state_.synced.begin());
  state_.totals.front().rewinding = true;
}

void DeliveryLog::start_from_disk(std::span<const Seq> saved) {
  // Row for row, so that a torn write leaves each user where it was.
  for (std::size_t place = 0; place < places_; ++place) {
    if (saved[place] < state_.synced[place]) continue;
    for (std::size_t index = place; index < saved.size(); index += places_)
      state_.synced[index] = saved[index];
  }
  state_.totals.front().rewinding = true;
  aside_changed_ = !std::ranges::equal(saved.subspan(places_), state_.synced.subspan(places_));
}

// Not at the start, when there is no time to date it by.
void DeliveryLog::rewind(Nanos now) {
  Totals& totals = state_.totals.front();
  if (!totals.rewinding.load(std::memory_order_relaxed)) return;
  for (std::size_t index = 0; index < state_.synced.size(); ++index) {
    Seq& synced = state_.synced[index];
    Seq& cursor = state_.cursors[index];
    const bool is_place = index < places_;
    // Left by a sync that was cut short. It must be gone before the place moves on.
    if (!is_place && synced != 0 &&
        generation_of(synced - 1) >= generation_of(state_.synced[index % places_])) {
      synced = 0;
      aside_changed_ = true;
    }
    const bool is_news =
        is_place ? cursor > synced || records_start_ : synced != 0 && (cursor != synced || records_start_);
    if (!is_news) {
      cursor = synced;
      continue;
    }
    log_.edit(cursor) = synced;
    const UserId user = user_at(index % places_);
    if (is_place) {
      log_.commit(history::Rewind{user, synced, now});
    } else {
      log_.commit(history::Ending{user, synced - 1, history::Ending::Step::kSetAside, now});
    }
  }
  totals.rewinding = false;
}

Seq DeliveryLog::move(UserId user, Seq seq, Seq next, Nanos now) {
  rewind(now);
  const std::size_t index = index_of(user, seq);
  const bool is_aside = index >= places_;
  const Seq word = !is_aside ? next : generation_of(next) == generation_of(seq) ? next + 1 : 0;
  aside_changed_ |= is_aside;
  unsynced_.push_back({index, word});
  return std::exchange(log_.edit(state_.cursors[index]), word) - (is_aside ? 1 : 0);
}

void DeliveryLog::deliver(UserId user, Seq seq, Bytes block, Nanos now, bool in_doubt) {
  Totals& totals = state_.totals.front();
  move(user, seq, seq + 1, now);
  ++log_.edit(totals.delivered);
  log_.commit(history::Deliver{user, seq, history::digest(block), now, in_doubt});
  totals.published.store(totals.delivered, std::memory_order_release);
}

void DeliveryLog::gap(UserId user, Seq seq, Seq next, Nanos now) {
  move(user, seq, next, now);
  log_.commit(history::Gap{user, seq, next, now});
}

void DeliveryLog::end(UserId user, Seq next, Nanos now) {
  const Seq last = move(user, next - 1, next, now);
  log_.commit(history::Ending{user, last, history::Ending::Step::kEnded, now});
}

void DeliveryLog::set_aside(UserId user, Seq seq, Seq next, Nanos now) {
  move(user, seq, next, now);
  std::size_t index = place_of(user) + places_;
  while (index + places_ < state_.cursors.size() && state_.cursors[index] != 0) index += places_;
  unsynced_.back().aside_index = index;
  unsynced_.back().aside_word = log_.edit(state_.cursors[index]) = seq + 1;
  aside_changed_ = true;
  log_.commit(history::Ending{user, seq, history::Ending::Step::kSetAside, now});
}

void DeliveryLog::sync(std::size_t but, Nanos now) {
  rewind(now);
  for (; unsynced_.size() > but; unsynced_.pop_front()) {
    const Change& change = unsynced_.front();
    if (change.aside_word != 0) state_.synced[change.aside_index] = change.aside_word;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    state_.synced[change.index] = change.word;
  }
}

}  // namespace ranpool::daemon
