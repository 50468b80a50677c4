#pragma once

#include <gmock/gmock.h>

#include <map>

#include "history/buffer_recorder.h"
#include "rig/check/slot_encoder.h"
#include "rig/report/report.h"

namespace ranpool::rig {

/// A hand-built history: two sites of two carriers of four users, three servers and one upper node.
class Story {
 public:
  static constexpr int kPrbs = 10;
  static constexpr int kMcs = 9;

  /// With a `dir`, the history goes to files there.
  explicit Story(const std::string& events = "[]", const std::filesystem::path& dir = {})
      : scenario(
            parse_scenario("duration_s: 1\nsites: 2\ncarriers_per_site: 2\ncarrier: {prbs: 100, users: 4}\n"
                           "pool: {servers: 3, cores_per_server: 2}\n"
                           "traffic: {uplink_load: 0, downlink_load: 0}\nevents: " +
                           events)),
        dir_(dir) {
    facts.phy_modelled = true;
    facts.drained = true;
    for (const NodeId id : {NodeId::site(0), NodeId::site(1), NodeId::server(0), NodeId::server(1),
                            NodeId::server(2), NodeId::upper(0), NodeId::the_switch()}) {
      add_node(id);
    }
  }

  Scenario scenario;
  RunFacts facts;

  void add_node(NodeId id) {
    nodes_.emplace(id, dir_.empty() ? history::BufferRecorder(id) : history::BufferRecorder(id, dir_));
    node(id).begin_life(1);
  }
  history::BufferRecorder& node(NodeId id) { return nodes_.at(id); }
  history::BufferRecorder& server(int index) { return node(NodeId::server(index)); }
  history::BufferRecorder& upper() { return node(NodeId::upper(0)); }

  static std::uint64_t digest(UserId user, Seq seq) { return 0xD00000 + 0x1000 * user + seq; }
  /// This long after the slot's end.
  static Nanos at(Slot slot, int us) { return slot_end(slot) + micros(us); }

  /// A first try that server 0 granted, with its verdict after 900 us if it has one.
  static history::Attempt attempt(Slot slot, UserId user, Seq seq, history::End end) {
    const bool refused = end == history::End::kRefused;
    return {.slot = slot,
            .user = user,
            .seq = seq,
            .digest = digest(user, seq),
            .end = end,
            .t = at(slot, refused                        ? -1000
                          : end == history::End::kMissed ? 2000
                                                         : 900),
            .samples_sent = refused ? kNever : at(slot, 200),
            .server = NodeId::server(0),
            .created = slot_start(slot - 2),
            .prbs = kPrbs,
            .mcs = kMcs,
            .first_offer = true,
            .first_try = true};
  }
  void record(const history::Attempt& event) {
    node(NodeId::site(scenario.settings.site_of_user(event.user))).record(event);
  }
  void end(Slot slot, UserId user, Seq seq, history::End how) { record(attempt(slot, user, seq, how)); }
  void ack(Slot slot, UserId user, Seq seq) { end(slot, user, seq, history::End::kAcked); }
  void hold(int index, UserId user, Seq seq, Nanos t) {
    server(index).record(history::Hold{user, seq, digest(user, seq), t});
  }
  void save(Slot slot, UserId user, Seq seq) {
    hold(0, user, seq, at(slot, 600));
    hold(1, user, seq, at(slot, 700));
  }
  void deliver(UserId user, Seq seq, Nanos t, bool in_doubt = false) {
    upper().record(history::Deliver{user, seq, digest(user, seq), t, in_doubt});
  }
  /// A block's whole life, as it should be.
  void good_block(Slot slot, UserId user, Seq seq) {
    save(slot, user, seq);
    ack(slot, user, seq);
    deliver(user, seq, at(slot, 1300));
  }

  /// Submits two blocks, and returns the digest that the slot should have.
  std::uint64_t submit(CarrierId carrier, Slot slot) {
    const std::array<history::Submit, 2> blocks = {
        history::Submit{slot, 4 * carrier, 0, kPrbs, kMcs, digest(carrier, slot)},
        history::Submit{slot, 4 * carrier + 1, kPrbs, 3, 20, digest(carrier, slot) + 7}};
    for (const history::Submit& block : blocks) upper().record(block);
    return encoder_.digest(carrier, blocks);
  }
  void air(CarrierId carrier, Slot slot, std::uint64_t bits) {
    node(NodeId::site(scenario.settings.site_of_carrier(carrier))).record(history::Air{slot, carrier, bits});
  }

  void kill(int index, Nanos last_act) {
    server(index).set_last_act(last_act);
    facts.faults.push_back({Event::Action::kKill, NodeId::server(index), 1, last_act + micros(20), kNever});
  }

  std::vector<history::Stream> streams() {
    std::vector<history::Stream> all;
    for (auto& [id, recorder] : nodes_) all.push_back(recorder.finish());
    return all;
  }
  Report check(int threads = 1) { return check_run(scenario, facts, streams(), threads); }
  /// Leaves the folder as a run would.
  void finish_files() {
    streams();
    write_scenario(dir_, scenario);
    write_run_facts(dir_, facts);
  }

 private:
  std::filesystem::path dir_;
  std::map<NodeId, history::BufferRecorder> nodes_;
  SlotEncoder encoder_{phy::Config{.modelled = true}};
};

/// Each violation that a report names, as `promise: what`.
inline std::vector<std::string> violations(const Report& report) {
  std::vector<std::string> all;
  for (const auto& rule : report.json["violations"].items()) {
    EXPECT_EQ(report.json["promises"][rule.key()], rule.value()["count"] == 0);
    for (const auto& one : rule.value()["first"])
      all.push_back(rule.key() + ": " + one["what"].get<std::string>());
  }
  EXPECT_EQ(report.safe, all.empty());
  if (!all.empty()) {
    EXPECT_EQ(report.exit_status, 1);
    EXPECT_FALSE(report.held);
  }
  return all;
}

}  // namespace ranpool::rig
