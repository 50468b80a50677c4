// The map's store names a pool's master key, and only `ranpool keys` changes which one that is.
#include "ops/key_record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "node/seal.h"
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
  /// What a store with this text has after `ranpool keys enter`.
  std::string entering(const KeyFile& master, const std::string& stored) const {
    KeyRecord record(epoch);
    record.merge(stored);
    record.enter(master);
    record.list_sites(master, 1);
    return record.text();
  }
  /// What a server writes to the store that starts with that file, and with a `copy` in its folder.
  std::string after_a_return(const KeyFile& master, const std::string& copy,
                             const std::string& stored) const {
    const auto server = start(master);
    server->learn(copy, KeyRecord::From::kCopy);
    server->learn(stored);
    return server->record(true);
  }
  /// Whether a site with the one file takes what a server with the other sends, once it has read the record.
  bool site_takes(const KeyFile& its_own, const KeyFile& master, const std::string& record) const {
    its_own.write(temp.path() / "site-0");
    KeyWatch site({temp.path(), {NodeId::site(0)}, 1, epoch});
    site.learn(record);
    std::vector<std::uint8_t> bytes(node::kEnvelopeBytes + node::kTagBytes);
    node::write_envelope({.from = NodeId::server(0), .to = NodeId::site(0), .also_to = {}}, bytes);
    return node::Sealer(start(master)->held()).seal(bytes) && node::Sealer(site.held()).open(bytes);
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

TEST_F(Record, AnEntryPrevailsOverEveryCopyThatItCouldNotKnow) {
  const KeyFile lost = rotated(first);
  const KeyFile fresh{.key = node::random_key()};
  const std::string early = after_a_start(first, "");
  for (const std::string& copy : {after_a_start(lost, early), entering(lost, early)}) {
    for (const std::string& restored : {std::string(), early}) {
      // The second is a backup from before the rotation.
      for (const KeyFile& entered : {fresh, first}) {
        for (const KeyFile& on_the_host : {entered, lost}) {
          const std::string stored = after_a_return(on_the_host, copy, entering(entered, restored));
          EXPECT_EQ(allowed(entered, stored), entered);
          EXPECT_FALSE(allowed(lost, stored));
          // Nor does a store that goes back to the lost key's time undo it.
          EXPECT_EQ(after_a_return(entered, stored, copy), stored);
        }
      }
    }
  }
}

TEST_F(Record, AKeyThatIsKnownToBeRetiredIsNotEntered) {
  EXPECT_FALSE(allowed(first, entering(first, after_a_start(rotated(first), after_a_start(first, "")))));
}

TEST_F(Record, ARotationSinceTheEntryIsCarriedByItsFile) {
  KeyRecord record(epoch);
  record.enter(first);
  KeyFile next = rotated(first);
  next.note_earlier(record.entry());
  const std::string moved = after_a_start(next, record.text());
  EXPECT_EQ(allowed(next, moved), next);
  EXPECT_FALSE(allowed(first, after_a_return(first, moved, record.text())));
}

TEST_F(Record, ARevocationThatCouldNotKnowOfAnotherEndsTheKeyInUseWhateverTheClockSaid) {
  const auto revoking = [&](int times, const std::string& stored) {
    KeyFile master = first;
    master.revoked[0] = times;
    KeyRecord record(epoch);
    record.merge(stored);
    record.enter_revocation(0, times);
    record.follow(master);
    return record.text();
  };
  const std::string early = after_a_start(first, "");
  const std::string copy = revoking(500, early);
  const auto count_after = [&](const std::string& stored) {
    return allowed(first, after_a_return(first, copy, stored)).value().revoked.at(0);
  };
  for (const int times : {1, 500, 900}) EXPECT_EQ(count_after(revoking(times, early)), std::max(times, 501));
  for (const std::string& stored : {early, copy}) EXPECT_EQ(count_after(stored), 500);
  EXPECT_EQ(count_after(revoking(501, copy)), 501);
}

TEST_F(Record, ARevocationFromBeforeARotationHoldsAfterIt) {
  const KeyFile backup{.key = first.key, .revoked = {{0, 7}}, .version = 1};
  const std::string early = after_a_start(first, "");
  const KeyFile present = rotated(first);
  const std::string stored =
      after_a_return(present, after_a_start(present, early), after_a_start(backup, early));
  EXPECT_EQ(allowed(present, stored).value().revoked, backup.revoked);
}

TEST_F(Record, ARunningNodeTakesAFurtherRevocationFromAFileOfALowerVersion) {
  const auto server = start({.key = first.key, .revoked = {{0, 2}}, .version = 2});
  const KeyFile backup{.key = first.key, .revoked = {{0, 3}}, .version = 1};
  backup.write(temp.path() / kMasterKeyFile);
  live::News news;
  server->look(news);
  EXPECT_EQ(server->reports().at(0).file, backup);
}

TEST_F(Record, ASiteTakesNothingUnderAKeyOfAMasterThatThePoolHasLeft) {
  const KeyFile staged = after(first, {KeyStep::kStage});
  const KeyFile switched = after(staged, {KeyStep::kSwitch});
  const KeyFile second = after(switched, {KeyStep::kRetire});
  const std::string early = after_a_start(first, after_a_start(first, ""));
  const std::string retired = after_a_start(second, early);
  for (const KeyFile& master : {first, staged, switched}) {
    const KeyFile file = master.of_site(0);
    EXPECT_TRUE(site_takes(file, first, early));
    EXPECT_FALSE(site_takes(file, first, retired));
    EXPECT_FALSE(site_takes(file, first, entering(foreign, early)));
    EXPECT_EQ(site_takes(file, second, retired), master != first);
  }
  // The record may have missed the rotation.
  EXPECT_TRUE(site_takes(second.of_site(0), second, early));
}

TEST_F(Record, ItListsTheSitesOfTheLastThreeMasters) {
  std::vector<KeyFile> masters;
  std::string stored = entering(foreign, "");
  const std::string early = stored;
  for (int count = 0; count < 5; ++count)
    stored = entering(masters.emplace_back(KeyFile{.key = node::random_key()}), stored);
  stored = after_a_return(masters.back(), early, stored);
  for (const int index : {2, 3, 4})
    EXPECT_EQ(site_takes(masters[index].of_site(0), masters[index], stored), index == 4);
  EXPECT_EQ(std::ranges::count(stored, '\n'), 2 + 5 + 3);
}

/// 0.7.1 rotated the key, revoked site-0, and took all steps of a second rotation. No node had the last file.
class ReleasedRecord : public Record {
 protected:
  explicit ReleasedRecord(const std::string& release = "0.7.1")
      : folder(RANPOOL_SOURCE_DIR "/tests/released/" + release + "/keys") {
    std::ifstream(folder / "epoch") >> epoch;
    std::getline(std::ifstream(folder / "withdrawn-keys.txt"), record, '\0');
  }
  KeyFile file(const std::string& step) const { return KeyFile::read(folder / ("master-" + step)); }

  const std::filesystem::path folder;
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

/// The same steps in 0.8.0, whose record is from before the last. A wholly new key was entered afterwards.
class RecordOf080 : public ReleasedRecord {
 protected:
  RecordOf080() : ReleasedRecord("0.8.0") {
    std::getline(std::ifstream(folder / "withdrawn-keys-entered.txt"), entered, '\0');
  }

  std::string entered;
};

TEST_F(RecordOf080, KeepsItsMeaningWhicheverFileStartsFirst) {
  for (const char* step : {"first", "rotated", "revoked", "switched", "entered"}) {
    const std::string upgraded = after_a_start(file(step), record);
    for (const char* other : {"first", "entered"}) EXPECT_FALSE(allowed(file(other), upgraded)) << step;
    EXPECT_EQ(allowed(file("rotated"), upgraded).value().revoked, file("revoked").revoked) << step;
    for (const char* other : {"revoked", "switched", "retired"})
      EXPECT_EQ(allowed(file(other), upgraded), file(other)) << step << other;
  }
}

TEST_F(RecordOf080, EndsItsRotationAtServersAndSites) {
  const std::string ended = after_a_start(file("retired"), after_a_start(file("switched"), record));
  EXPECT_FALSE(allowed(file("revoked"), ended));
  const KeyFile site = KeyFile::read(folder / "site-0-switched");
  EXPECT_TRUE(site_takes(site, file("revoked"), record));
  EXPECT_FALSE(site_takes(site, file("revoked"), ended));
  EXPECT_TRUE(site_takes(site, file("retired"), ended));
}

TEST_F(RecordOf080, ItsEnteredKeyPrevailsInTheStoreOrInACopy) {
  for (const std::string& stored : {after_a_return(file("retired"), record, entered),
                                    after_a_return(file("switched"), entered, record)}) {
    EXPECT_EQ(allowed(file("entered"), stored), file("entered"));
    EXPECT_FALSE(allowed(file("retired"), stored));
  }
}

}  // namespace
}  // namespace ranpool::ops
