#pragma once

#include <gmock/gmock.h>

#include "support/stage.h"

/// A small pool of real nodes, with one user whose blocks the test sends.
namespace ranpool::custody {

using node::Counter;
using Gap = fake::Application::Gap;

inline constexpr NodeId kSite = NodeId::site(0);
inline constexpr NodeId kUpper = NodeId::upper(0);
inline constexpr UserId kUser = 1;

class WholePool : public testing::Test {
 protected:
  explicit WholePool(const protocol::Settings& settings = fake::small_pool(), std::size_t room_aside = 0,
                     bool keeps_lineages = false)
      : stage(settings) {
    application.room_aside = room_aside;
    stage.keeps_lineages = keeps_lineages;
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
};

}  // namespace ranpool::custody
