#pragma once

#include <map>
#include <vector>

#include "protocol/outbox.h"

/// Stand-ins for all that is around a node, so that a test drives it through its public factory alone.
namespace ranpool::fake {

/// A datagram as a node hands it to its runtime.
struct Packet {
  explicit Packet(Bytes datagram)
      : envelope(node::read_envelope(datagram).value()), bytes(datagram.begin(), datagram.end()) {}

  Bytes messages() const { return Bytes(bytes).subspan(node::kEnvelopeBytes); }
  std::int64_t link_bytes() const { return std::ssize(bytes) + node::kTagBytes + node::kLinkOverheadBytes; }

  /// Calls `visit(payload, slot)` for each message of a type, with the slot of the context before it.
  template <typename Visit>
  void for_each(std::uint8_t wanted, Visit&& visit) const {
    Slot slot = 0;
    fronthaul::for_each_message(messages(), [&](std::uint8_t type, Bytes payload) {
      if (type == protocol::SlotContext::kType) {
        protocol::for_each_entry<protocol::SlotContext>(payload, [&](auto context) { slot = context.slot; });
      }
      if (type == wanted) visit(payload, slot);
      return true;
    });
  }
  bool has(std::uint8_t type) const {
    bool found = false;
    for_each(type, [&](Bytes /*payload*/, Slot /*slot*/) { found = true; });
    return found;
  }
  template <typename Entry>
  std::vector<Entry> entries() const {
    std::vector<Entry> all;
    for_each(Entry::kType, [&](Bytes payload, Slot /*slot*/) {
      protocol::for_each_entry<Entry>(payload, [&](const Entry& entry, auto... /*bytes*/) {
        all.push_back(entry);
        return true;
      });
    });
    return all;
  }

  node::Envelope envelope;
  std::vector<std::uint8_t> bytes;
};

class Host final : public node::Host, private history::Recorder {
 public:
  explicit Host(Life life = 1, Boot boot = 0) : life_(life), boot_(boot == 0 ? life : boot) {}

  /// Hands back every job, run in full unless it is cancelled or too late.
  void run_jobs(node::Node& node, phy::Phy& phy, Nanos now) {
    for (node::Job* job : std::exchange(jobs, {})) {
      if (!job->cancelled && now <= job->drop_after) {
        job->spent = job->prepare(phy);
        for (int task = 0; task < job->task_count; ++task) job->spent += job->run_task(task, phy);
        job->spent += job->finish(phy);
        job->spent *= slowdown;
        job->completed = true;
      }
      node.on_job_done(*job, now);
    }
  }

  Life life() const override { return life_; }
  void raise_life(Life to) override { life_ = to; }
  Boot boot() const override { return boot_; }
  node::FolderId folder_id() const override { return folder; }
  node::Turns& turns() override { return turns_; }
  void log(bool /*is_trouble*/, const std::string& text) override { logged.push_back(text); }
  void send(Bytes datagram) override { sent.emplace_back(datagram); }
  void submit(node::Job& job) override { jobs.push_back(&job); }
  Nanos overhead_time() const override { return 0; }
  Nanos time_in_turn() const override { return held_up; }
  void step_clock(Nanos by) override { host_lead -= by; }
  Nanos host_clock_lead() const override { return host_lead; }
  std::optional<node::LastLead> last_lead() const override { return saved_lead; }
  bool prefault() const override { return false; }
  bool checks_invariants() const override { return has_invariants; }
  history::Recorder& history() override { return *this; }
  node::Duty& duty(NodeId node) override { return duties_[node]; }
  node::KnownMap& known_map() override { return known_map_; }
  node::Counters& counters() override { return counters_; }
  node::Disk* disk() override { return its_disk; }

  int slowdown = 1;   ///< jobs say that they took this many times their table's time
  Nanos held_up = 0;  ///< in the present turn
  Nanos host_lead = 0;
  std::optional<node::LastLead> saved_lead;
  bool has_invariants = true;  ///< as of the node's start
  node::Disk* its_disk = nullptr;
  node::FolderId folder = 0;
  std::vector<std::string> logged;
  std::vector<Packet> sent;
  std::vector<node::Job*> jobs;
  std::vector<history::Hold> holds;
  std::vector<history::Combine> combines;
  std::vector<history::Rewind> rewinds;

 private:
  void record(const history::Hold& event) override { holds.push_back(event); }
  void record(const history::Combine& event) override { combines.push_back(event); }
  void record(const history::Attempt& /*event*/) override {}
  void record(const history::Takeover& /*event*/) override {}
  void record(const history::Deliver& /*event*/) override {}
  void record(const history::Gap& /*event*/) override {}
  void record(const history::Rewind& event) override { rewinds.push_back(event); }
  void record(const history::Recovered& /*event*/) override {}
  void record(const history::Noted& /*event*/) override {}
  void record(const history::Forgot& /*event*/) override {}
  void record(const history::Ending& /*event*/) override {}
  void record(const history::Submit& /*event*/) override {}
  void record(const history::Air& /*event*/) override {}
  void record(const history::Served& /*event*/) override {}
  void record(const history::Asked& /*event*/) override {}
  void record(const history::Acknowledge& /*event*/) override {}
  void record(const history::Report& /*event*/) override {}
  void record(const history::Late& /*event*/) override {}
  std::uint64_t count() const override { return holds.size() + combines.size(); }

  Life life_;
  Boot boot_;
  std::map<NodeId, node::Duty> duties_;
  node::KnownMap known_map_;
  node::Turns turns_;
  node::Counters counters_;
};

/// One life of a node that the test plays itself.
struct Role {
  NodeId id;
  Life life = 1;
};

/// The datagrams that `write(outbox)` makes.
template <typename Write>
std::vector<Packet> compose(const protocol::Settings& settings, Role from, NodeId to, Nanos now,
                            Write&& write) {
  Host host(from.life);
  protocol::Context context(settings, from.id, host, 4096, 0);
  context.now = now;
  protocol::Outbox outbox(context, to);
  write(outbox);
  outbox.flush();
  return std::move(host.sent);
}

/// Three servers and one site of two carriers, with samples that carry their payload.
inline protocol::Settings small_pool() {
  return {.sites = 1,
          .carriers_per_site = 2,
          .users_per_carrier = 4,
          .servers = 3,
          .cores_per_server = 4,
          .uppers = 1,
          .phy = {.modelled = true},
          .held_bytes = 1 << 20};
}

}  // namespace ranpool::fake
