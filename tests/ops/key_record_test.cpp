// The map's store names a pool's master key, and only `ranpool keys` changes which one that is.
#include "ops/key_record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "ops/key_files.h"
#include "ops/key_watch.h"
#include "support/temp_dir.h"

namespace ranpool::ops {
namespace {

class Record : public testing::Test {
 protected:
  /// Returns what a server that starts with that file and record then writes to the store.
  std::string after_a_start(const KeyFile& master, const std::string& record) const {
    const auto server = start(master);
    server->learn(record);
    return server->record(true);
  }
  std::unique_ptr<KeyWatch> start(const KeyFile& master) const {
    master.write(temp.path() / kMasterKeyFile);
    return std::make_unique<KeyWatch>(KeyWatch::Options{temp.path(), {NodeId::server(0)}, 1, epoch});
  }
  std::optional<KeyFile> allowed(const KeyFile& master, const std::string& text) const {
    KeyRecord record(epoch);
    record.merge(text);
    return record.allowed_of(master);
  }
  KeyFile after(KeyFile master, std::initializer_list<KeyStep> steps) const {
    for (const KeyStep step : steps) {
      take_step(master, step, epoch);
      ++master.version;
    }
    return master;
  }
  KeyFile rotated(const KeyFile& master) const {
    return after(master, {KeyStep::kStage, KeyStep::kSwitch, KeyStep::kRetire});
  }

  const TempDir temp;
  std::int64_t epoch = 77;
  const KeyFile first{.key = node::random_key()};
  const KeyFile foreign{.key = node::random_key(), .version = 9};
};

TEST_F(Record, TheFirstStartEntersItsKeyAndAnotherFoldersFileChangesNothing) {
  const std::string record = after_a_start(first, "");
  EXPECT_EQ(allowed(first, record), first);
  EXPECT_FALSE(allowed(foreign, record));
  EXPECT_EQ(after_a_start(foreign, record), record);
}

TEST_F(Record, AStartThatLosesTheRaceToEnterItsKeyYields) {
  const auto loser = start(foreign);
  ASSERT_NE(loser->record(true), "");
  EXPECT_TRUE(loser->learn(after_a_start(first, "")));
  EXPECT_EQ(loser->held().of_pool().used, nullptr);
  // The right file mends it, though that is a bare key.
  first.write(temp.path() / kMasterKeyFile);
  live::News news;
  loser->look(news);
  EXPECT_NE(loser->held().of_pool().used, nullptr);
}

TEST_F(Record, ARunningNodeKeepsItsKeysBesideAnotherFoldersFile) {
  const auto server = start(first);
  server->learn(server->record(true));
  foreign.write(temp.path() / kMasterKeyFile);
  live::News news;
  server->look(news);
  EXPECT_THAT(news.take(),
              testing::ElementsAre(testing::FieldsAre(true, testing::HasSubstr("another master"))));
  EXPECT_EQ(server->reports().at(0).file, first);
}

TEST_F(Record, AKeyIsRetiredThoughTheStoreMissedAnyPartOfItsRotations) {
  const KeyFile staged = after(first, {KeyStep::kStage});
  const KeyFile switched = after(staged, {KeyStep::kSwitch});
  const KeyFile second = after(switched, {KeyStep::kRetire});
  const KeyFile later = after(second, {KeyStep::kStage, KeyStep::kSwitch});
  for (const KeyFile& entered : {first, staged, switched}) {
    const std::string record = after_a_start(entered, "");
    EXPECT_EQ(allowed(first, after_a_start(switched, record)), first);
    for (const KeyFile& next : {second, later}) {
      const std::string moved = after_a_start(next, record);
      EXPECT_FALSE(allowed(first, moved + record));
      EXPECT_EQ(allowed(second, moved), second);
      EXPECT_EQ(allowed(staged, moved).value().keys(), second.keys());
      EXPECT_EQ(allowed(switched, moved).value().keys(), second.keys());
    }
    EXPECT_FALSE(allowed(second, after_a_start(rotated(second), record)));
  }
}

TEST_F(Record, AnOldKeyThatIsEnteredInAnEmptiedStoreYieldsToAnyCopyOfTheRecord) {
  const KeyFile present{.key = node::random_key(), .version = 3};
  const std::string both = after_a_start(first, "") + after_a_start(present, "");
  EXPECT_FALSE(allowed(first, both));
  EXPECT_TRUE(allowed(present, both));
}

TEST_F(Record, TheOperatorsKeyPrevailsOverEveryEarlierOne) {
  const std::string before = after_a_start(foreign, "");
  KeyRecord record(epoch);
  record.merge(before);
  record.enter(first);
  const std::string both = after_a_start(foreign, record.text() + before);
  EXPECT_TRUE(allowed(first, both));
  EXPECT_FALSE(allowed(foreign, both));
}

TEST_F(Record, AnotherPoolUnderTheSameKeyOfEtcdHasAMasterOfItsOwn) {
  const std::string earlier = after_a_start(first, "");
  ++epoch;
  const std::string both = after_a_start(foreign, earlier);
  EXPECT_TRUE(allowed(foreign, both));
  EXPECT_THAT(both, testing::HasSubstr(earlier));
}

TEST_F(Record, NoPartOfItsTextNamesAnotherKey) {
  const std::string whole = after_a_start(first, "");
  for (std::size_t size = 0; size < whole.size(); ++size) EXPECT_TRUE(allowed(first, whole.substr(0, size)));
}

/// 0.7.1 rotated the key, revoked site-0, and took all steps of a second rotation. No node had the last file.
class ReleasedRecord : public Record {
 protected:
  ReleasedRecord() {
    std::ifstream(folder / "epoch") >> epoch;
    std::getline(std::ifstream(folder / "withdrawn-keys.txt"), record, '\0');
  }
  KeyFile file(const std::string& step) const { return KeyFile::read(folder / ("master-" + step)); }

  const std::filesystem::path folder = RANPOOL_SOURCE_DIR "/tests/released/0.7.1/keys";
  std::string record;
};

TEST_F(ReleasedRecord, KeepsItsRetiredKeyAndItsRevocationWhicheverFileStartsFirst) {
  for (const char* step : {"first", "rotated", "revoked", "staged", "switched"}) {
    const std::string upgraded = after_a_start(file(step), record);
    EXPECT_FALSE(allowed(file("first"), upgraded)) << step;
    EXPECT_EQ(allowed(file("rotated"), upgraded).value().revoked, file("revoked").revoked) << step;
    for (const char* other : {"revoked", "staged", "switched", "retired"})
      EXPECT_EQ(allowed(file(other), upgraded), file(other)) << step << other;
  }
}

TEST_F(ReleasedRecord, EndsItsRotationWithTheLastFileOfEitherRelease) {
  for (const KeyFile& last : {file("retired"), after(file("switched"), {KeyStep::kRetire})}) {
    for (const std::string& before : {record, after_a_start(file("switched"), record)}) {
      const std::string ended = after_a_start(last, before);
      EXPECT_EQ(allowed(last, ended), last);
      EXPECT_FALSE(allowed(file("revoked"), ended));
      EXPECT_EQ(allowed(file("switched"), ended).value().keys(), last.keys());
    }
  }
}

}  // namespace
}  // namespace ranpool::ops
