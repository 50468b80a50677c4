#include "rig/bench/replay.h"

#include <cmath>
#include <thread>
#include <unordered_set>

#include "live/server_runtime.h"
#include "protocol/composer.h"
#include "rig/sim/simulator.h"
#include "server/server.h"

namespace ranpool::rig::bench {
namespace {

using node::Counter;

constexpr Nanos kDraining = millis(4);
constexpr std::size_t kBurst = 32;

/// Hands out one part's recorded datagrams as they fall due, and notes its answers. The recorded receipts may
/// come before a slower server's copies, so it also sends receipts of its own, as the partner would.
class ReplayPort final : public live::Port, private protocol::Composer {
 public:
  ReplayPort(const Recording& recording, int part, const live::Timebase& timebase,
             std::vector<std::uint8_t> memory)
      : Composer(memory),
        memory_(std::move(memory)),
        timing_(recording.settings()),
        timebase_(timebase),
        waiting_(recording.arrivals(part)),
        sealer_(recording.keys(), recording.nonces()),
        peers_(recording.settings().servers),
        arena_(kArenaBytes, kArenaBytes) {
    answers.resize(2 * recording.answers().size() / recording.settings().shards);  // touches the pages
    answers.clear();
    for (const Recording::Arrival& arrival : waiting_) {
      const node::Envelope envelope =
          node::read_envelope(arrival.datagram.bytes()).value_or(node::Envelope{});
      if (envelope.from.kind() == NodeKind::kServer) peers_[envelope.from.index()] = envelope;
    }
  }

  std::span<const live::Received> receive() override {
    const live::WallNanos wall = live::wall_now();
    burst_.clear();
    for (now_ = timebase_.at(wall); has_more() && burst_.size() < kBurst; waiting_ = waiting_.subspan(1)) {
      const auto& [at, datagram] = waiting_.front();
      burst_.push_back({datagram.bytes(), wall - timebase_.wall_span(now_ - at), &datagram});
    }
    handed_.swap(receipts_);
    receipts_.clear();
    for (const Buffer& receipt : handed_) burst_.push_back({receipt.bytes(), wall});
    return burst_;
  }
  bool has_more() const override { return !waiting_.empty() && waiting_.front().at <= now_; }

  void send(const node::Envelope& envelope, Bytes datagram) override {
    const live::WallNanos start = live::monotonic_now();
    take_in(envelope, datagram);
    own_time.store(own_time + live::monotonic_now() - start, std::memory_order_relaxed);
  }
  void flush() override {}
  void wait(live::WallNanos /*limit*/) override {}
  void discard() override {}

  std::vector<Answer> answers;  ///< those that were in time
  std::atomic<live::WallNanos> own_time = 0;

 private:
  static constexpr std::size_t kArenaBytes = std::size_t{1} << 20;

  void take_in(const node::Envelope& envelope, Bytes datagram) {
    const Bytes messages = node::messages_of(datagram);
    const std::size_t known = answers.size();
    add_answers(timing_, envelope, messages, answers);
    const auto late = std::remove_if(answers.begin() + static_cast<std::ptrdiff_t>(known), answers.end(),
                                     [&](const Answer& answer) { return envelope.sent > answer.due; });
    answers.erase(late, answers.end());
    if (envelope.to.kind() != NodeKind::kServer || !peers_[envelope.to.index()].from) return;
    partner_ = &peers_[envelope.to.index()];
    partner_->sent = envelope.sent;
    fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
      return type != protocol::Copy::kType || protocol::for_each_entry<protocol::Copy>(
                                                  payload, [&](const protocol::Copy& copy, Bytes /*bytes*/) {
                                                    add(protocol::Receipt{copy.block});
                                                    return true;
                                                  });
    });
    Composer::flush();
  }

  MutableBytes take(MutableBytes datagram) override {
    node::write_envelope(*partner_, datagram);
    if (Buffer sealed = arena_.buffer(datagram.size() + node::kTagBytes)) {
      copy_bytes(datagram, sealed.data());
      sealer_.seal(sealed.bytes());
      receipts_.push_back(std::move(sealed));
    }
    return memory_;
  }

  std::vector<std::uint8_t> memory_;
  protocol::Timing timing_;
  const live::Timebase& timebase_;
  std::span<const Recording::Arrival> waiting_;
  node::Sealer sealer_;
  std::vector<node::Envelope> peers_;
  node::Envelope* partner_ = nullptr;
  Arena arena_;
  std::vector<Buffer> receipts_;
  std::vector<Buffer> handed_;
  std::vector<live::Received> burst_;
  Nanos now_ = kLongAgo;
};

/// Events are encoded as always, and then dropped.
class NoHistory final : public history::StreamRecorder {
  std::uint64_t count() const override { return 0; }
  void set_last_act(Nanos /*time*/) override {}
  void append(Bytes /*record*/) override {}
};

class LentPhy final : public phy::Phy {
 public:
  explicit LentPhy(phy::Phy& real) : real_(real) {}
  Nanos prepare(phy::Decoding& decoding) override { return real_.prepare(decoding); }
  Nanos decode(phy::Decoding& decoding, int code_block) override {
    return real_.decode(decoding, code_block);
  }
  bool finish(phy::Decoding& decoding) override { return real_.finish(decoding); }
  Nanos encode(const nr::PdschPdu& pdu, Bytes block, phy::ScrambledBits& bits) override {
    return real_.encode(pdu, block, bits);
  }

 private:
  phy::Phy& real_;
};

void judge(const Recording& recording, const std::deque<ReplayPort>& ports, Pass& pass) {
  std::unordered_set<std::uint64_t> right;
  for (const Answer& answer : recording.answers()) right.insert(answer.digest);
  std::unordered_set<std::uint64_t> given;
  for (const ReplayPort& port : ports) {
    for (const Answer& answer : port.answers) {
      given.insert(answer.digest);
      pass.wrong += answer.due == kNever && !right.contains(answer.digest) ? 1 : 0;
    }
  }
  for (const Answer& answer : recording.answers()) {
    if (!recording.counts(answer)) continue;
    ++pass.answers;
    pass.missing += given.contains(answer.digest) ? 0 : 1;
  }
}

}  // namespace

Pass replay(const Recording& recording, double time_scale, const std::vector<int>& cpus, Phys& phys) {
  const protocol::Settings& settings = recording.settings();
  live::Timebase timebase;
  node::Counters counters;
  live::Environment environment{&counters, recording.keys(), cpus};
  std::deque<ReplayPort> ports;
  for (int part = 0; part <= settings.shards; ++part) {
    environment.ports.push_back(&ports.emplace_back(
        recording, part, timebase, std::vector<std::uint8_t>(static_cast<std::size_t>(settings.mtu))));
  }
  NoHistory history;
  node::Duty duty;
  node::KnownMap known_map;
  live::NodeSetup setup{kServer, 1, &history, &counters, [&](node::Host& host) {
                          return server::make_server(settings, kServer.index(), host);
                        }};
  setup.duty = [&](NodeId /*node*/) -> node::Duty& { return duty; };
  setup.known_map = &known_map;
  while (std::ssize(phys) < settings.cores_per_server) phys.push_back(phy::make_phy(settings.phy));
  auto next_phy = phys.begin();
  live::ServerRuntime runtime(environment, setup, {settings.cores_per_server, [&] {
                                                     return std::make_unique<LentPhy>(**next_phy++);
                                                   }});

  const auto wall = [&](Nanos span) {
    return static_cast<live::WallNanos>(static_cast<double>(span) * time_scale);
  };
  timebase = {live::wall_now() + wall(sim::Simulator::kWarmUp), time_scale};
  std::atomic<bool> stop = false;
  const auto refusals = [&] {
    return counters.get(Counter::refused_cores) + counters.get(Counter::refused_link);
  };
  const auto sleep_until = [&](Nanos time) { live::sleep_for(timebase.wall_until(time, kNever)); };
  const auto servers = [&](Counter time) {
    std::int64_t sum = counters.get(time);
    for (const ReplayPort& port : ports) sum -= port.own_time;
    return sum;
  };
  Pass pass{time_scale};
  {
    const std::jthread server([&] { runtime.run(timebase, stop); });
    sleep_until(kSettling);
    const std::int64_t refused = refusals();
    pass.busy = -servers(Counter::busy_ns);
    pass.overhead = -servers(Counter::overhead_ns);
    sleep_until(recording.duration());
    pass.busy += servers(Counter::busy_ns);
    pass.overhead += servers(Counter::overhead_ns);
    pass.missing = refusals() - refused;
    sleep_until(recording.duration() + kDraining);
    stop = true;
  }
  pass.measured = wall(recording.duration() - kSettling);
  judge(recording, ports, pass);
  return pass;
}

std::optional<Pass> fastest_pass(const std::function<Pass(double)>& play) {
  constexpr double kFastest = 0.25;
  constexpr double kSlowest = 16;
  constexpr double kPrecision = 1.02;
  // A pass is so short that one stall of the host fails it.
  constexpr int kTries = 4;
  std::optional<Pass> best;
  for (double failed = kFastest, held = kSlowest; held > failed * kPrecision;) {
    const double scale = std::sqrt(failed * held);
    Pass pass = play(scale);
    for (int tries = 1; tries < kTries && !pass.held() && pass.wrong == 0; ++tries) pass = play(scale);
    if (pass.wrong > 0) return pass;
    if (pass.held()) best = pass;
    (pass.held() ? held : failed) = scale;
  }
  return best;
}

}  // namespace ranpool::rig::bench
