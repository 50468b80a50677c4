#include "server/liveness/liveness.h"

#include <mutex>

#include "server/admission/dealing_tree.h"

namespace ranpool::server {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr int kAllKnowAll = 8;
// A queue that has never been found empty has a doubt with no bound.
constexpr Nanos kLongestDoubt = millis(1000);
constexpr Nanos kSilencePerJitter = 20;
constexpr Nanos kRiseShare = 8;

}  // namespace

Liveness::Liveness(const protocol::Settings& settings, NodeId self, std::function<void(int)> hurry)
    : settings_(settings),
      self_(self),
      placement_(settings),
      peers_(settings.most_servers()),
      contacts_(settings.most_servers()),
      stages_(settings.shards),
      progress_(settings.shards) {
  meet(settings, placement_);
  hurry_ = std::move(hurry);
}

void Liveness::meet(const protocol::Settings& settings, const protocol::Placement& placement) {
  const NodeId self = self_;
  const DealingTree tree(settings.servers);
  for (int other = 0; other < settings.servers; ++other) {
    if (other != self.index() &&
        (settings.servers <= kAllKnowAll || tree.may_report_to(self.index(), other) ||
         tree.may_report_to(other, self.index())))
      add_contact(NodeId::server(other));
  }
  for (const NodeId standby : placement.standbys_of(self)) add_contact(standby);
}

void Liveness::add_contact(NodeId server) {
  if (is_contact(server)) return;
  const std::scoped_lock lock(lock_);
  if (peer(server).is_contact.exchange(true)) return;
  contacts_[contact_count_] = server;
  ++contact_count_;
  if (hurry_) hurry_(settings_.shards);
}

Liveness::State Liveness::state(NodeId server) const {
  const std::scoped_lock lock(lock_);
  return peer(server).state;
}

std::pair<Life, Boot> Liveness::newest(NodeId server) const {
  const std::scoped_lock lock(lock_);
  return {peer(server).life, peer(server).boot};
}

template <typename Edit>
bool Liveness::change(Peer& other, Edit&& edit) {
  {
    const std::scoped_lock lock(lock_);
    const State before = other.state;
    edit(other.state);
    if (other.state == before) return false;
    other.is_absent = other.state.down || other.state.suspect;
    ++version_;
  }
  for (int part = settings_.shards; part >= 0; --part) hurry_(part);
  return true;
}

// Where arrivals are dated by polling, a dead server's last datagram would seem up to a heartbeat younger
// than it is, and its takeover would wait as long. So it is dated by its sender's clock, with the delay that
// fits what is known of this arrival and is nearest to the last one's.
Nanos Liveness::arrival_of(const node::Datagram& datagram) {
  if (datagram.arrival_doubt == 0) return datagram.arrived;
  std::atomic<Nanos>& usual = peer(datagram.envelope.from).delay;
  const Nanos most = datagram.arrived - datagram.envelope.sent;
  const Nanos last = usual.load(kRelaxed);
  const Nanos delay = std::clamp(last, most - std::min(datagram.arrival_doubt, kLongestDoubt), most);
  // One that was held up says little of the next.
  if (delay != last) usual.store(delay < last ? delay : last + (delay - last) / kRiseShare, kRelaxed);
  // That is the least delay, and most datagrams take a little longer.
  return datagram.envelope.sent + std::min(delay + settings_.silence / kSilencePerJitter, most);
}

bool Liveness::hear(const node::Datagram& datagram, Nanos now) {
  const node::Envelope& envelope = datagram.envelope;
  Peer& sender = peer(envelope.from);
  const Life life = sender.life;
  if (envelope.life < life || (envelope.life == life && envelope.boot != sender.boot)) return false;
  if (envelope.life == life && envelope.sent <= sender.newest_sent.load(kRelaxed)) return true;
  sender.newest_sent.store(envelope.sent, kRelaxed);
  if (const Nanos came = arrival_of(datagram); came > sender.came.load(kRelaxed))
    sender.came.store(came, kRelaxed);
  if (datagram.arrived > sender.heard.load(kRelaxed)) sender.heard.store(datagram.arrived, kRelaxed);
  if (envelope.life == life && !sender.is_absent) return true;

  add_contact(envelope.from);
  change(sender, [&](State& state) {
    if (envelope.life > sender.life) {
      state.suspect = false;
      if (sender.life != 0) state = {state.epoch + 1, state.restarts + 1};
      // A shard that sees the new life must find the new epoch too, or it would count on the dead one's
      // copies.
      ++version_;
      sender.boot = envelope.boot;
      sender.life = envelope.life;
    }
    // A dead server's last words may have waited in a shard's queue.
    if (state.down || datagram.arrived + settings_.silence > now) state.down = state.suspect = false;
  });
  return true;
}

void Liveness::on_hello(NodeId server, const protocol::Hello& hello) {
  change(peer(server), [&](State& state) {
    state.hears_me = hello.hears_you;
    state.stalled = hello.stalled;
  });
}

bool Liveness::suspect(NodeId server, Nanos since) {
  return change(peer(server), [&](State& state) { state.suspect |= heard(server) <= since; });
}

bool Liveness::lose(NodeId server, Nanos since) {
  return change(peer(server), [&](State& state) {
    if (heard(server) <= since && !std::exchange(state.down, true)) ++state.epoch;
  });
}

void Liveness::assure(NodeId server, Nanos until) {
  add_contact(server);
  // With some to spare, so that the shards seldom write it.
  if (until > assured_until(server)) peer(server).assured_until.store(until + kSlotTime, kRelaxed);
}

void Liveness::note_read(const node::Datagram& datagram, Nanos now) {
  std::atomic<std::uint64_t>& readers = peer(datagram.envelope.from).readers;
  const std::uint64_t reader = std::uint64_t{1} << datagram.envelope.shard % settings_.shards;
  if ((readers.load(kRelaxed) & reader) == 0) readers |= reader;
  if (now - datagram.arrived > settings_.silence * 3 / 4) note_lag(now);
}

bool Liveness::have_read(NodeId server, Nanos time) {
  const std::uint64_t readers = peer(server).readers.load(kRelaxed);
  bool all = true;
  for (int shard = 0; shard < settings_.shards; ++shard) {
    if ((readers >> shard & 1) == 0 || progress_[shard].read_until.load(kRelaxed) >= time) continue;
    hurry_(shard);
    all = false;
  }
  return all;
}

std::uint64_t Liveness::waiting_since(Nanos time) const {
  std::uint64_t shards = 0;
  for (int shard = 0; shard < settings_.shards; ++shard) {
    if (progress_[shard].wake.load(kRelaxed) < time) shards |= std::uint64_t{1} << shard;
  }
  return shards;
}

void Liveness::set_stage(int shard, Stage stage) {
  if (stages_[shard] == stage) return;
  const std::scoped_lock lock(lock_);
  stages_[shard] = stage;
}

bool Liveness::rejoin(int shard) {
  const std::scoped_lock lock(lock_);
  if (stage() != Stage::kServing) return false;
  stages_[shard] = Stage::kServing;
  return true;
}

Liveness::Stage Liveness::stage() const {
  Stage earliest = Stage::kLeft;
  for (const std::atomic<Stage>& stage : stages_) earliest = std::min(earliest, stage.load());
  return earliest;
}

}  // namespace ranpool::server
