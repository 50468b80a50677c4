#include "live/path_probe.h"

#include <algorithm>

#include "base/wire.h"

namespace ranpool::live {
namespace {

// One eCPRI message after the envelope: its kind, the faults that its sender sees, a spare byte, the
// round's number of parts, and the settings or padding.
constexpr std::uint8_t kRevision = 0x10;
constexpr std::uint8_t kProbeType = 0xFD;
constexpr std::size_t kHeaderBytes = 4;
constexpr std::size_t kFieldBytes = 4;
constexpr std::size_t kSmallBytes = node::kEnvelopeBytes + kHeaderBytes + kFieldBytes + node::kTagBytes;
// Well below the least fronthaul.mtu.
constexpr std::size_t kPartBytes = 1024;
constexpr std::size_t kLongestBurst = 4096;
// A round leaves all at once.
constexpr WallNanos kLongestRound = kWallSecond;
constexpr std::size_t kMostStarts = 64;

std::size_t parts_of(std::size_t full_bytes) { return (full_bytes + kPartBytes - 1) / kPartBytes; }

bool looks_like_probe(const Received& one) {
  return one.datagram.size() >= kSmallBytes && one.datagram[node::kEnvelopeBytes + 1] == kProbeType;
}

}  // namespace

PathProbe::PathProbe(Port& port, Options options, const node::HeldKeys& keys, node::Counters& counters)
    : port_(&port),
      options_(std::move(options)),
      sealer_(keys),
      counters_(&counters),
      peers_(options_.peers.size() + options_.room),
      count_(options_.peers.size()),
      settings_(options_.settings.size() * sizeof(std::uint32_t)),
      memory_(options_.full_bytes + parts_of(options_.full_bytes) * kPartBytes + 2 * kSmallBytes +
              settings_.size()) {
  for (std::size_t index = 0; index < count_; ++index) peers_[index].id = options_.peers[index];
  WireWriter writer(settings_.data());
  for (const std::uint32_t value : options_.settings) writer.put(value);
  rest_.reserve(kLongestBurst);
}

std::span<const Received> PathProbe::receive() {
  const WallNanos now = monotonic_now();
  if (now >= next_detours_ && options_.detours) {
    next_detours_ = now + Detours::kBetweenRequests;
    keep_detours();
  }
  if (now >= next_round_ && count_ > 0) {
    next_round_ = now + options_.interval;
    send_round();
  }
  const std::span<const Received> burst = port_->receive();
  if (std::ranges::none_of(burst, looks_like_probe)) return burst;
  rest_.clear();
  for (const Received& one : burst) {
    if (!looks_like_probe(one) || !take(one)) rest_.push_back(one);
  }
  return rest_;
}

node::Envelope PathProbe::envelope_to(NodeId peer) const {
  return {.from = options_.self,
          .to = peer,
          .sent = rounds_,
          .shard = peer.kind() == NodeKind::kServer ? options_.server_queue : std::uint8_t{0}};
}

void PathProbe::keep_detours() {
  const std::optional<Detours::Request> request = options_.detours->tick(read_clocks());
  if (!request) return;
  for (const Peer& peer : std::span(peers_.data(), count_)) {
    if (peer.id.kind() == NodeKind::kSite) continue;
    node::Envelope envelope = envelope_to(peer.id);
    for (const NodeId node : options_.hosted) {
      envelope.from = node;
      send_probe(Kind::kDetour, envelope, 0, MutableBytes(memory_).first(kSmallBytes + request->size()),
                 options_.detours->with_cookie_of(peer.id, node, *request));
      port_->flush();
    }
  }
}

void PathProbe::on_detour(Kind kind, const node::Envelope& envelope, Bytes body) {
  if (!options_.detours || std::ranges::count(options_.hosted, envelope.to) == 0) return;
  const NodeId from = envelope.from;
  if (options_.self.kind() == NodeKind::kSite) {
    std::uint64_t cookie = 0;
    if (kind == Kind::kChallenge && WireReader(body).get(cookie))
      options_.detours->on_challenge(from, envelope.to, cookie);
    return;
  }
  const auto challenge =
      kind == Kind::kDetour ? options_.detours->on_request(from, body, read_clocks()) : std::nullopt;
  if (!challenge) return;
  std::array<std::uint8_t, sizeof challenge->cookie> cookie{};
  WireWriter(cookie.data()).put(challenge->cookie);
  std::array<std::uint8_t, kSmallBytes + cookie.size()> memory{};
  if (seal_probe(Kind::kChallenge, envelope_to(from), 0, memory, cookie))
    options_.socket->send_to(challenge->to, memory);
}

void PathProbe::send_round() {
  // Processes start at different peers, so that each host is soon visited by some.
  const std::size_t index = (rounds_++ / kRounds + options_.self.index()) % count_;
  const NodeId peer = peers_[index].id;
  const bool to_server = peer.kind() == NodeKind::kServer;
  const node::Envelope envelope = envelope_to(peer);
  const std::uint8_t faults = peers_[index].faults();
  auto next_bytes = [rest = MutableBytes(memory_)](std::size_t size) mutable {
    return std::exchange(rest, rest.subspan(size)).first(size);
  };
  send_probe(Kind::kFull, envelope, faults, next_bytes(options_.full_bytes));
  // In a train it would pass a virtual link of any MTU.
  port_->flush();
  for (std::size_t part = 0; part < parts_of(options_.full_bytes); ++part)
    send_probe(Kind::kPart, envelope, faults, next_bytes(kPartBytes));
  if (options_.multicast && to_server && options_.self.kind() != NodeKind::kServer) {
    // Servers come first among the peers.
    const NodeId next = peers_[(index + 1) % count_].id;
    node::Envelope to_pair = envelope;
    to_pair.also_to = next.kind() == NodeKind::kServer ? next : options_.peers.front();
    send_probe(Kind::kGroup, to_pair, faults, next_bytes(kSmallBytes));
  }
  send_probe(Kind::kLast, envelope, faults, next_bytes(kSmallBytes + settings_.size()), settings_);
  port_->flush();
}

bool PathProbe::seal_probe(Kind kind, const node::Envelope& envelope, std::uint8_t faults,
                           MutableBytes memory, Bytes body) {
  node::write_envelope(envelope, memory);
  const auto payload = static_cast<std::uint16_t>(node::messages_of(memory).size() - kHeaderBytes);
  WireWriter writer(&memory[node::kEnvelopeBytes]);
  writer.put(kRevision, kProbeType, payload, static_cast<std::uint8_t>(kind), faults, std::uint8_t{0},
             static_cast<std::uint8_t>(parts_of(options_.full_bytes)));
  std::ranges::copy(body, writer.at());
  return sealer_.seal(memory);
}

void PathProbe::send_probe(Kind kind, const node::Envelope& envelope, std::uint8_t faults,
                           MutableBytes memory, Bytes body) {
  if (!seal_probe(kind, envelope, faults, memory, body)) return;
  port_->send(envelope, memory);
  counters_->add_shared(node::Counter::probes_out, 1);
}

PathProbe::Peer* PathProbe::find(NodeId id) {
  const std::span known(peers_.data(), count_);
  if (const auto found = std::ranges::find(known, id, &Peer::id); found != known.end()) return &*found;
  if (known.size() == peers_.size()) return nullptr;
  peers_[known.size()].id = id;
  return &peers_[count_++];
}

bool PathProbe::is_fresh(Peer& peer, const node::Envelope& envelope, WallNanos arrived) {
  auto start = std::ranges::find(peer.starts, envelope.boot, &Start::boot);
  if (start == peer.starts.end()) {
    if (peer.starts.size() == kMostStarts) peer.starts.erase(peer.starts.begin());
    start = peer.starts.insert(peer.starts.end(), {envelope.boot});
  }
  if (envelope.sent > start->round) {
    *start = {envelope.boot, envelope.sent, arrived};
    peer.parts = 0;
    peer.is_judged = false;
  }
  const bool is_replay = arrived > start->arrived + kLongestRound || envelope.sent < start->round - kRounds;
  if (is_replay) counters_->add_shared(node::Counter::replayed_datagrams, 1);
  return !is_replay && envelope.sent == start->round;
}

bool PathProbe::take(const Received& received) {
  const Bytes datagram = received.datagram;
  const std::optional<node::Envelope> envelope = sealer_.open(datagram);
  if (!envelope) return false;
  const Bytes payload = node::messages_of(datagram).subspan(kHeaderBytes);
  if (const auto kind = static_cast<Kind>(payload[0]); kind == Kind::kDetour || kind == Kind::kChallenge) {
    on_detour(kind, *envelope, payload.subspan(kFieldBytes));
    return true;
  }
  if (envelope->to != options_.self) return true;
  Peer* found = find(envelope->from);
  if (found == nullptr || !is_fresh(*found, *envelope, received.arrived)) return true;
  Peer& peer = *found;
  ++heard_;
  peer.heard_in = rounds_.load();
  peer.told = payload[1];
  switch (static_cast<Kind>(payload[0])) {
    case Kind::kFull:
      peer.since_full = peer.congested = 0;
      break;
    case Kind::kDetour:
    case Kind::kChallenge:
      break;
    case Kind::kGroup:
      peer.since_group = 0;
      break;
    case Kind::kPart:
      peer.parts = std::min(peer.parts + 1, int{payload[3]});
      break;
    case Kind::kLast:
      if (std::exchange(peer.is_judged, true)) break;
      judge(envelope->from, peer, peer.parts == payload[3]);
      compare_settings(envelope->from, payload.subspan(kFieldBytes));
      break;
  }
  return true;
}

void PathProbe::judge(NodeId from, Peer& peer, bool has_all_parts) const {
  const auto raise = [](std::atomic<int>& rounds) { rounds = std::min(rounds + 1, kRounds); };
  if (!has_all_parts) return raise(peer.congested);
  peer.congested = 0;
  raise(peer.since_full);
  const bool sends_to_groups = options_.self.kind() == NodeKind::kServer && from.kind() != NodeKind::kServer;
  if (options_.multicast && sends_to_groups) raise(peer.since_group);
}

void PathProbe::compare_settings(NodeId from, Bytes theirs) {
  if (std::ranges::equal(theirs.first(theirs.size() / 4 * 4), settings_)) return;
  Stranger stranger{from, {}};
  WireReader reader(theirs);
  for (std::uint32_t value = 0; reader.get(value);) stranger.settings.push_back(value);
  const std::scoped_lock lock(stranger_lock_);
  stranger_ = std::move(stranger);
}

std::optional<PathProbe::Stranger> PathProbe::take_stranger() {
  const std::scoped_lock lock(stranger_lock_);
  return std::exchange(stranger_, std::nullopt);
}

std::vector<PathProbe::Path> PathProbe::faulty_paths() const {
  // A peer may have more to visit than we have, and less of the link to do it with.
  const std::span known(peers_.data(), count_);
  const std::int64_t lately = kRounds * (8 * std::ssize(known) + 32);
  std::vector<Path> paths;
  for (const Peer& peer : known) {
    const Path path{peer.id, peer.faults(), peer.told};
    if ((path.from | path.to) != 0 && rounds_ - peer.heard_in <= lately) paths.push_back(path);
  }
  return paths;
}

}  // namespace ranpool::live
