#pragma once

#include <gmock/gmock.h>

#include "support/stage.h"

/// A small pool of real nodes, with one user whose blocks the test sends.
namespace ranpool::custody {

using node::Counter;
using Gap = fake::Application::Gap;
using End = fake::Application::End;

inline constexpr NodeId kSite = NodeId::site(0);
inline constexpr NodeId kUpper = NodeId::upper(0);
inline constexpr UserId kUser = 1;

class WholePool : public testing::Test {
 protected:
  explicit WholePool(const protocol::Settings& settings = fake::small_pool()) : stage(settings) {
    stage.start_all();
    stage.run_until(millis(20));
  }

  /// The user's next blocks, which are acknowledged.
  void send(int count) {
    const Seq first = cell.mark(kUser);
    for (int block = 0; block < count; ++block)
      cell.add(slot_at(stage.now()) + 4 + block, kUser, first + block);
    stage.run_for(millis(15));
    ASSERT_EQ(cell.mark(kUser), first + count);
  }
  std::vector<Seq> delivered() const {
    std::vector<Seq> seqs;
    for (const auto& [user, seq, bytes] : application.delivered) {
      EXPECT_EQ(bytes, fake::block_of(user, seq, bytes.size()));
      seqs.push_back(seq);
    }
    return seqs;
  }
  std::vector<Seq> late() const {
    std::vector<Seq> seqs;
    for (const auto& one : application.late) seqs.push_back(one.block.seq);
    return seqs;
  }
  /// Each place's user of that generation.
  std::vector<End> all_ends(Generation generation = 0, bool is_settled = true) const {
    std::vector<End> ends;
    for (UserId user = 0; user < places; ++user) ends.push_back({user, generation, is_settled});
    return ends;
  }
  /// Whether any page stands once it has had time to.
  bool pages() {
    stage.run_for(millis(1100));
    return at_upper(Counter::runs_in_doubt) + at_upper(Counter::missing_blocks) +
               at_upper(Counter::lost_blocks) + at_upper(Counter::ledgers_behind) >
           0;
  }
  std::int64_t at_upper(Counter counter) { return stage.counter(kUpper, counter); }
  /// The node's pool map is this one from now on.
  void show_map(NodeId to, const node::Members& members) {
    stage.host(to).known_map().learn(members);
    stage.run_for(millis(10));
  }
  /// These nodes hear nobody, and nobody hears them.
  void cut_off(std::vector<NodeId> nodes) {
    stage.passes = [nodes = std::move(nodes)](const fake::Packet& packet, NodeId to) {
      return std::ranges::count(nodes, to) + std::ranges::count(nodes, packet.envelope.from) == 0;
    };
  }
  std::int64_t held() {
    std::int64_t blocks = 0;
    for (int index = 0; index < stage.settings.servers; ++index)
      blocks += stage.counter(NodeId::server(index), Counter::held_blocks);
    return blocks;
  }
  void reboot_site() {
    stage.kill(kSite);
    cell.forget();
    stage.start(kSite, nullptr, 1);
  }

  fake::Stage stage;
  fake::Cell& cell = stage.cell();
  fake::Application& application = stage.application;
  const std::int64_t places = stage.settings.users_per_site();
};

}  // namespace ranpool::custody
