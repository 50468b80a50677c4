#include "server/liveness/heartbeats.h"

namespace ranpool::server {
namespace {

using protocol::Hello;

// The queue is read only when there is something to send or to judge, and this often at least.
constexpr Nanos kLongestNap = kSlotTime / 2;
// With fewer, a server looks for more: a drain needs two, and one may fail.
constexpr int kHoldersAtHand = 3;
// One wrong suspicion is a stall. More in quick succession are a network with jitter or loss, and each of
// those adds a heartbeat to the silence that it takes.
constexpr Nanos kDoubtLasts = millis(3);
constexpr int kMostDoubts = 4;
// A server with more shards can afford heartbeats of their own. So must one whose shards have lagged this
// lately.
constexpr int kFewShards = 4;
constexpr Nanos kLagLasts = millis(5);

}  // namespace

Heartbeats::Heartbeats(const protocol::Settings& settings, NodeId self, node::Host& host, Liveness& liveness,
                       std::atomic<Nanos>& overhead)
    : context_(settings, self, host, 4096, 0, settings.shards),
      liveness_(liveness),
      overhead_(overhead),
      contacts_(settings.most_servers()),
      outbox_(context_, self),
      exam_(settings.most_servers()),
      stranger_(self.index()) {
  up_.reserve(contacts_.size());
}

bool Heartbeats::is_silent() const {
  const Liveness::Stage stage = liveness_.stage();
  return stage == Liveness::Stage::kStarting || stage == Liveness::Stage::kLeft;
}

void Heartbeats::on_datagram(const node::Datagram& datagram, Nanos now) {
  context_.now = now;
  const NodeId from = datagram.envelope.from;
  if (is_silent() || !context_.accepts(datagram)) return;
  const auto on_hello = [&](const Hello& hello) {
    if (!liveness_.hear(datagram, now)) {
      // Only a shard has heard the newer start, and a server that counts as down sends shards nothing to
      // correct.
      const auto [life, boot] = liveness_.newest(from);
      return context_.incarnations.adopt(
          {.from = from, .life = life, .sent = datagram.envelope.sent, .boot = boot});
    }
    update();
    exam_.on_hello(from, hello);
    Contact& sender = contacts_[from.index()];
    if (datagram.envelope.sent <= sender.newest_sent) return;
    sender.newest_sent = datagram.envelope.sent;
    sender.promised = hello.more_follow;
    sender.wants_own = hello.wants_own;
    if (hello.hears_you != sender.state.hears_me || hello.stalled != sender.state.stalled)
      liveness_.on_hello(from, hello);
  };
  const bool good = context_.is_server(from) &&
                    fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
                      return type == Hello::kType && protocol::for_each_entry<Hello>(payload, on_hello);
                    });
  if (!good) context_.count(node::Counter::bad_messages);
}

void Heartbeats::update() {
  if (const std::uint64_t version = liveness_.version(); std::exchange(version_, version) == version) return;
  for (const NodeId server : liveness_.contacts()) {
    Contact& contact = contacts_[server.index()];
    const Liveness::State state = liveness_.state(server);
    if (state.restarts != contact.state.restarts) contact = {};
    if (state.epoch != contact.state.epoch) exam_.forget(server);
    if (contact.state.suspect && !state.suspect && state.epoch == contact.state.epoch)
      contact.trusted_from =
          std::clamp(contact.trusted_from, context_.now, context_.now + kMostDoubts * kDoubtLasts) +
          kDoubtLasts;
    contact.state = state;
  }
}

// A silence counts from when the last datagram came, and not from the poll that found it. But if the others
// fell silent with it, the network has more likely stalled, and the peer has the benefit of that doubt.
Nanos Heartbeats::silent_for_longer(NodeId server, Nanos heard, Nanos patience) const {
  const Nanos came = std::min(liveness_.came(server), heard);
  if (came == heard || context_.now < came + patience) return heard - came;
  bool has_others = false;
  for (const NodeId other : liveness_.contacts()) {
    const Contact& contact = contacts_[other.index()];
    if (other == server || !contact.promised || contact.state.down) continue;
    if (liveness_.came(other) > came + context_.timing.heartbeat) return heard - came;
    has_others = true;
  }
  return has_others ? 0 : heard - came;
}

// A batch that stands in for a heartbeat may be lying unread. The shards look just before the silence is
// over. If they are slow to, the peer is asked for heartbeats of its own, and has a silence to send one.
Nanos Heartbeats::judge(NodeId server, Nanos heard, Nanos patience) {
  const Nanos now = context_.now;
  const Nanos margin = context_.timing.heartbeat / 3;
  const Nanos over = heard + patience;
  const bool has_own = now >= contacts_[server.index()].has_own_from;
  if (!has_own && now < over - margin) return over - margin;
  const bool is_read = has_own || liveness_.have_read(server, over - margin);
  if (!is_read && now >= over + 2 * margin) liveness_.note_lag(now);
  if (!is_read || now - context_.host.unread_time() < over) return now < over ? over : now + margin / 2;
  if (liveness_.suspect(server, heard)) context_.count(node::Counter::suspicions);
  return kNever;
}

Nanos Heartbeats::watch() {
  const Nanos now = context_.now;
  const Nanos silence = context_.settings.silence;
  // What stalled this server may have stalled its peers too, so they get one heartbeat's grace.
  if (now > watch_due_ + silence) grace_ends_ = now + context_.timing.heartbeat;
  if (now < grace_ends_) return grace_ends_;
  const Nanos read_until = now - context_.host.unread_time();
  Nanos due = kNever;
  for (const NodeId server : liveness_.contacts()) {
    const Contact& contact = contacts_[server.index()];
    if (contact.state.down) continue;
    const Nanos heard = liveness_.heard(server);
    const bool is_watched = contact.promised && !contact.state.suspect;
    const Nanos doubts = std::max<Nanos>(contact.trusted_from - now, 0) / kDoubtLasts;
    const Nanos patience = silence + doubts * context_.timing.heartbeat;
    if (read_until >= heard + context_.timing.down) {
      liveness_.lose(server, heard);
      continue;
    }
    due = std::min(due, heard + context_.timing.down);
    if (is_watched)
      due = std::min(due, judge(server, heard, patience - silent_for_longer(server, heard, patience)));
  }
  return due;
}

void Heartbeats::say(NodeId server, Hello hello) {
  exam_.fill(server, hello);
  outbox_.readdress(server);
  outbox_.add(hello);
  outbox_.flush();
}

// A retiring server says that it hears nobody, so that its peers look elsewhere for a holder or a dealer.
Nanos Heartbeats::greet() {
  const Nanos now = context_.now;
  const protocol::Timing& timing = context_.timing;
  const bool retiring = liveness_.stage() == Liveness::Stage::kRetiring;
  const bool wants_own = context_.settings.shards > kFewShards || now < liveness_.lagged() + kLagLasts;
  // A busy shard's turns are late too, by up to a heartbeat.
  const std::uint64_t stalled = liveness_.waiting_since(now - context_.settings.silence - timing.heartbeat);
  Nanos due = kNever;
  for (const NodeId server : liveness_.contacts()) {
    Contact& contact = contacts_[server.index()];
    const bool is_up = !contact.state.down;
    const Hello hello{is_up && !retiring, is_up && now < liveness_.assured_until(server), wants_own, stalled};
    const auto next = [&] {
      const Nanos beacon = contact.greeted + timing.beacon;
      if (!hello.more_follow) return beacon;
      const Nanos after_batch = contact.wants_own || stalled != 0
                                    ? kLongAgo
                                    : liveness_.batch_sent(server) + timing.heartbeat * 5 / 4;
      return std::min(beacon, std::max(contact.greeted + timing.heartbeat, after_batch));
    };
    // One that is nearly due goes now, and saves a round.
    if (hello != contact.said || now + timing.heartbeat / 8 >= next()) {
      contact.has_own_from =
          wants_own ? std::min(contact.has_own_from, now + context_.settings.silence) : kNever;
      say(server, contact.said = hello);
      contact.greeted = now;
    }
    due = std::min(due, next());
  }
  return due;
}

// A stranger that lives answers, and so becomes a contact.
void Heartbeats::greet_a_stranger() {
  const auto holders = std::ranges::count_if(liveness_.contacts(), [&](NodeId server) {
    const Liveness::State& state = contacts_[server.index()].state;
    return !state.down && state.hears_me && context_.settings.apart(context_.self, server);
  });
  if (holders >= kHoldersAtHand) return;
  stranger_ = (stranger_ + 1) % context_.settings.servers;
  const NodeId server = NodeId::server(stranger_);
  if (server != context_.self && !liveness_.is_contact(server)) say(server, {});
}

void Heartbeats::examine_self() {
  exam_.on_turn(context_.now, watch_due_ == kLongAgo ? context_.now : watch_due_);
  if (context_.now < examined_ + context_.timing.beacon) return;
  examined_ = context_.now;
  up_.clear();
  for (const NodeId server : liveness_.contacts()) {
    if (!contacts_[server.index()].state.down) up_.push_back(server);
  }
  liveness_.set_sickness(exam_.judge(up_));
}

Nanos Heartbeats::on_time(Nanos now) {
  context_.now = now;
  if (const protocol::Edition* later = context_.later_edition()) {
    context_.adopt(later->widest);
    liveness_.meet(context_.settings, later->placement);
  }
  overhead_.store(context_.host.overhead_time(), std::memory_order_relaxed);
  if (is_silent()) return now + kLongestNap;
  update();
  const Nanos watch_due = watch();
  update();
  examine_self();
  greet_a_stranger();
  watch_due_ = std::min({watch_due, greet(), now + kLongestNap});
  return watch_due_;
}

}  // namespace ranpool::server
