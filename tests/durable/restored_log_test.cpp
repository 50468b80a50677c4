// A receiver that fences by number keeps what it took from a log that is then put back.
#include <gmock/gmock.h>

#include <map>
#include <thread>

#include "api/durable_application.h"
#include "support/open_bug.h"
#include "support/temp_dir.h"
#include "upper/lines.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;
using Behind = upper::Head::Behind;
using testing::ElementsAre;

/// Its rows outlast every life.
class Fenced final : public Receiver {
 public:
  explicit Fenced(std::map<std::uint64_t, Seq>& rows) : rows_(rows) {}
  void restore(Bytes /*checkpoint*/) override {}
  void take(const Record& record) override { rows_.try_emplace(record.number, record.block.seq); }
  std::vector<std::uint8_t> checkpoint() override { return {}; }

 private:
  std::map<std::uint64_t, Seq>& rows_;
};

class RestoredLog : public testing::Test {
 protected:
  /// One life of an upper node, which takes its turn before it knows the time, and crashes after these
  /// blocks.
  void live(Behind behind, std::initializer_list<Seq> blocks, bool is_adopted = false) {
    DurableApplication application(folder, [this](int /*site*/) { return std::make_unique<Fenced>(rows_); });
    application.claim(0);
    while (!application.ledger(0)) std::this_thread::yield();
    application.note(upper::entry_of(0, 0, upper::Head{.last_turn = 1, .behind = behind}), kLongAgo);
    application.note(upper::entry_of(0, 2, upper::Writer{1, is_adopted}), kLongAgo);
    while (!application.resume(0)) std::this_thread::yield();
    for (const Seq seq : blocks) application.deliver({.seq = seq}, {0, 1, {1}}, 0);
    while (application.unsynced(0) > 0) std::this_thread::yield();
  }
  /// After one more life, which replays the log.
  std::vector<Seq> taken() {
    live(Behind::kNo, {});
    std::vector<Seq> blocks;
    blocks.reserve(rows_.size());
    for (const auto& [number, seq] : rows_) blocks.push_back(seq);
    return blocks;
  }
  std::uint64_t last_number() const { return rows_.rbegin()->first; }
  void back_up() const { fs::copy(folder, backup, fs::copy_options::recursive); }
  void restore() const {
    fs::remove_all(folder);
    fs::copy(backup, folder, fs::copy_options::recursive);
  }

  TempDir temporary;
  fs::path folder = temporary.path() / "logs";
  fs::path backup = temporary.path() / "backup";

 private:
  std::map<std::uint64_t, Seq> rows_;
};

TEST_F(RestoredLog, UsesNoNumberAgainHoweverOftenItIsPutBack) {
  live(Behind::kNo, {0});
  back_up();
  live(Behind::kNo, {1, 2});
  ASSERT_THAT(taken(), ElementsAre(0, 1, 2));
  restore();
  live(Behind::kGoneBack, {3});
  ASSERT_THAT(taken(), ElementsAre(0, 1, 2, 3));
  restore();
  live(Behind::kGoneBack, {4});
  EXPECT_THAT(taken(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(RestoredLog, NorDoesOneThatBeginsEmpty) {
  live(Behind::kNo, {0, 1});
  ASSERT_THAT(taken(), ElementsAre(0, 1));
  fs::remove_all(folder);
  live(Behind::kBeganEmpty, {2});
  EXPECT_THAT(taken(), ElementsAre(0, 1, 2));
}

TEST_F(RestoredLog, NorDoesOneThatNobodyCouldShowToBeOld) {
  live(Behind::kNo, {0});
  back_up();
  live(Behind::kNo, {1});
  ASSERT_THAT(taken(), ElementsAre(0, 1));
  restore();
  live(Behind::kNo, {2}, true);
  EXPECT_THAT(taken(), ElementsAre(0, 1, 2));
}

TEST_F(RestoredLog, NorDoesOneThatComesBackInABlackoutWithNoAdopt) {
  const test::OpenBug open("L8517");
  live(Behind::kNo, {0});
  back_up();
  live(Behind::kNo, {1});
  ASSERT_THAT(taken(), ElementsAre(0, 1));
  restore();
  live(Behind::kNo, {2});
  EXPECT_THAT(taken(), ElementsAre(0, 1, 2));
}

TEST_F(RestoredLog, OrdinaryStartsSkipNoNumber) {
  live(Behind::kNo, {0, 1});
  live(Behind::kNo, {2});
  ASSERT_THAT(taken(), ElementsAre(0, 1, 2));
  EXPECT_EQ(last_number(), 2);
}

}  // namespace
}  // namespace ranpool
