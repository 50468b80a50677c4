#include "upper/attendance.h"

#include "protocol/tenure_messages.h"

namespace ranpool::upper {
namespace {

constexpr Slot kAnswerLasts = slot_at(millis(10));
// The nodes of a pool do not start together.
constexpr Slot kToStart = slot_at(millis(500));
// A node that misses most servers cannot tell whether they are down, or the pool is split. If it is split,
// the other side has taken this one's sites by then, which shows it.
constexpr Slot kToShowASplit = slot_at(millis(100));
constexpr Slot kBetweenFirstTurns = slot_at(millis(30'000));

// A dead server beside a dead upper node looks like a split, and may stay so. That is 108 turns in a year.
Slot between_turns(Slot split_for) { return std::max(kBetweenFirstTurns, split_for / 8); }

// One that runs takes a turn meanwhile, though it may have counted the split from a little earlier.
Slot apart_for(Slot so_far) { return between_turns(so_far * 3 / 2) + slot_at(millis(5000)); }

}  // namespace

Attendance::Attendance(protocol::Context& context, const Boots& boots, ServerLinks& servers)
    : context_(context), boots_(boots), links_(servers) {
  grow();
}

void Attendance::grow() {
  servers_.resize(context_.settings.servers);
  uppers_.resize(context_.settings.uppers, {.absence = -kToStart});
}

bool Attendance::on_present(NodeId server, Bytes uppers) {
  if (uppers.size() != (uppers_.size() + 7) / 8 && !context_.may_be_behind()) return false;
  const auto names = [&](std::size_t upper) {
    return upper / 8 < uppers.size() && (uppers[upper / 8] >> upper % 8 & 1) != 0;
  };
  servers_[server.index()] = {boots_.now(), names(context_.self.index())};
  for (std::size_t upper = 0; upper < uppers_.size(); ++upper) {
    if (names(upper)) uppers_[upper] = {.shares_storage = true};
  }
  return true;
}

bool Attendance::answers(int server) const {
  return boots_.now() - servers_[server].answered <= kAnswerLasts;
}

void Attendance::on_stored(const node::Turn& before, const node::Turn& now) {
  if (now.holder.boot == 0) return;
  Upper& holder = uppers_[now.holder.upper];
  holder.shares_storage = true;
  const bool is_own = now.holder.upper == context_.self.index();
  // The node that has lost the site counts the split from here.
  if (is_own && now.holder != before.holder) split_for_ = 0;
  if (is_own || now.value == before.value) return;
  // A turn that it took before it died would have been in an earlier read.
  if (boots_.now() >= holder.apart_until) {
    if (holder.awaited_read > last_read_) return;
    holder.apart_since = boots_.now();
  }
  holder.apart_until = boots_.now() + apart_for(boots_.now() - holder.apart_since);
}

Slot Attendance::patience() const { return hears_most_ ? kGoneAfter : kToShowASplit; }

// The first server in service breaks a tie, so that of two halves of a pool only one has most.
int Attendance::count_servers() {
  int lead = 0;
  int weight = 3;
  int answering = 0;
  int vouching = 0;
  hears_any_ = false;
  hears_all_ = true;
  for (int server = 0; server < std::ssize(servers_); ++server) {
    const bool answers = this->answers(server);
    hears_any_ |= answers;
    if (boots_.is_idle(server)) continue;
    hears_all_ &= answers;
    lead += (answers ? 1 : -1) * std::exchange(weight, 2);
    answering += answers ? 1 : 0;
    vouching += answers && servers_[server].vouches ? 1 : 0;
  }
  hears_most_ = lead > 0;
  const auto is_apart = [&](const Upper& other) { return boots_.now() < other.apart_until; };
  const bool is_fit =
      answering > 0 && vouching == answering && (hears_most_ || std::ranges::none_of(uppers_, is_apart));
  fit_for_ = is_fit ? fit_for_ + 1 : 0;
  return answering;
}

void Attendance::tick(bool has_read_store, std::uint64_t read) {
  last_read_ = read;
  const int answering = count_servers();
  for (Upper& its : uppers_) {
    its.absence = fit_for_ > 0 ? its.absence + 1 : std::min<Slot>(its.absence, 0);
    // It may have taken sites since the store was last read.
    if (its.absence == kGoneAfter / 2) its.awaited_read = context_.host.turns().ask_to_read();
    if (its.absence == kToShowASplit - kGoneAfter && !hears_most_) context_.host.turns().ask_to_read();
  }
  uppers_[context_.self.index()].absence = 0;
  const auto is_missed = [&](const Upper& its) {
    return its.shares_storage && (fit_for_ == 0 || its.absence >= kGoneAfter);
  };
  const bool may_be_split = hears_any_ && !hears_all_ && std::ranges::any_of(uppers_, is_missed);
  is_turn_due_ = may_be_split && ++since_turn_ >= between_turns(split_for_);
  if (is_turn_due_) split_for_ += std::exchange(since_turn_, 0);
  const protocol::Pulse pulse{static_cast<std::uint16_t>(has_read_store ? answering : 0)};
  for (int server = 0; server < std::ssize(servers_); ++server) {
    if ((boots_.now() + server) % slot_at(protocol::Pulse::kPeriod) == 0 && !boots_.is_idle(server))
      links_.to_shard(NodeId::server(server), 0).add(pulse);
  }
}

}  // namespace ranpool::upper
