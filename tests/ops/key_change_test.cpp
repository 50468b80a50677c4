#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "node/seal.h"
#include "ops/key_files.h"
#include "ops/key_watch.h"
#include "support/temp_dir.h"

namespace ranpool::ops {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kSites = 2;
constexpr std::int64_t kEpoch = 77;
constexpr NodeId kServer = NodeId::server(0);
constexpr std::array kSteps = {KeyStep::kStage, KeyStep::kSwitch, KeyStep::kRetire};

std::string text_of(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

struct Process {
  Process(const fs::path& folder, NodeId its_id) : id(its_id), watch({folder, {id}, kSites, kEpoch, true}) {}

  std::vector<live::News::Line> look() {
    live::News news;
    watch.look(news);
    return news.take();
  }
  bool reaches(Process& other) {
    std::vector<std::uint8_t> bytes(node::kEnvelopeBytes + node::kTagBytes);
    node::write_envelope({.from = id, .to = other.id, .also_to = {}}, bytes);
    return sealer.seal(bytes) && other.sealer.open(bytes);
  }
  bool talks_with(Process& other) { return reaches(other) && other.reaches(*this); }

  NodeId id;
  KeyWatch watch;
  node::Sealer sealer{watch.held()};
};

class KeyChange : public testing::Test {
 protected:
  KeyChange() { generate_keys(folder, kSites); }

  std::vector<std::string> take(KeyStep step) const {
    return change_keys(folder, [step](KeyFile& keys) { take_step(keys, step, kEpoch); });
  }
  std::vector<std::string> revoke(int site) const {
    return change_keys(folder, [site](KeyFile& keys) { ++keys.revoked[site]; });
  }

  const TempDir temp;
  const fs::path folder = temp.path() / "keys";
  const fs::path master = folder / kMasterKeyFile;
};

TEST_F(KeyChange, ABareKeyGivesTheKeysThatItAlwaysHas) {
  const node::Key key = node::random_key();
  std::ofstream(master) << node::to_hex(key) << "\r\n";
  const node::Keyring expected = node::Keyring::derive(key, kSites).bound_to(kEpoch);
  const Process server(folder, kServer);
  EXPECT_EQ(*server.watch.held().of_pool().used, expected.pool);
  EXPECT_EQ(*server.watch.held().of_site(1).used, expected.sites.at(1));
  EXPECT_EQ(server.watch.held().of_site(1).also_accepted, nullptr);
}

TEST_F(KeyChange, NodesOneStepApartTalkAndTheOldKeyEndsRefused) {
  for (const NodeId peer : {NodeId::site(1), NodeId::upper(0)}) {
    for (const bool server_leads : {true, false}) {
      Process server(folder, kServer);
      Process other(folder, peer);
      Process left_behind(folder, peer);
      for (const KeyStep step : kSteps) {
        EXPECT_TRUE(left_behind.reaches(server));
        EXPECT_THAT(take(step), ElementsAre("master", "site-0", "site-1"));
        EXPECT_THAT(take(step), IsEmpty());
        for (const bool is_first : {true, false}) {
          EXPECT_EQ((is_first == server_leads ? server : other).look().size(), 1);
          EXPECT_TRUE(server.talks_with(other));
        }
      }
      EXPECT_FALSE(left_behind.reaches(server));
      left_behind.look();
      EXPECT_TRUE(left_behind.talks_with(server));
    }
  }
}

TEST_F(KeyChange, AStepOutOfTurnOrBesideAnotherIsRefused) {
  EXPECT_THROW(take(KeyStep::kSwitch), InputError);
  take(KeyStep::kStage);
  EXPECT_THROW(take(KeyStep::kRetire), InputError);
  take(KeyStep::kSwitch);
  EXPECT_THROW(take(KeyStep::kStage), InputError);
  EXPECT_THROW(change_keys(folder, [&](KeyFile&) { revoke(0); }), InputError);
  EXPECT_EQ(KeyFile::read(master).version, 2);
}

TEST_F(KeyChange, ARevokedKeyIsRefusedFromAnyStepOn) {
  Process server(folder, kServer);
  Process untouched(folder, NodeId::site(0));
  std::deque<Process> revoked;
  for (const KeyStep step : kSteps) {
    EXPECT_TRUE(revoked.emplace_back(folder, NodeId::site(1)).reaches(server));
    EXPECT_THAT(revoke(1), ElementsAre("master", "site-1"));
    for (const bool is_after_step : {false, true}) {
      if (is_after_step) take(step);
      server.look();
      Process restarted(folder, kServer);
      for (Process& site : revoked) EXPECT_FALSE(site.reaches(server) || site.reaches(restarted));
      EXPECT_TRUE(untouched.talks_with(server));
    }
    untouched.look();
  }
}

TEST_F(KeyChange, AStepThatCrashedIsFinishedByItsRepeat) {
  for (const KeyStep step : kSteps) {
    const std::string before = text_of(folder / "site-1");
    take(step);
    const std::string after = text_of(folder / "site-1");
    std::ofstream(folder / "site-1") << before;
    std::ofstream(folder / ".draft") << "key 12";
    EXPECT_THAT(take(step), ElementsAre("site-1"));
    EXPECT_EQ(text_of(folder / "site-1"), after);
  }
}

TEST_F(KeyChange, AMasterThatWasRestoredOverwritesNoSitesKey) {
  const std::string before = text_of(master);
  revoke(1);
  std::ofstream(master) << before;
  EXPECT_THROW(take(KeyStep::kStage), InputError);
  EXPECT_EQ(text_of(master), before);
}

TEST_F(KeyChange, ASiteCanBeAddedInARotationAndFilesKeepTheirMode) {
  constexpr fs::perms kPrivate = fs::perms::owner_read | fs::perms::owner_write;
  fs::permissions(master, kPrivate | fs::perms::group_read);
  take(KeyStep::kStage);
  revoke(1);
  EXPECT_EQ(generate_keys(folder, kSites + 1), 1);
  EXPECT_EQ(KeyFile::read(folder / "site-2"), KeyFile::read(master).of_site(2));
  EXPECT_EQ(fs::status(master).permissions(), kPrivate | fs::perms::group_read);
  EXPECT_EQ(fs::status(folder / "site-1").permissions(), kPrivate);
}

TEST_F(KeyChange, ASiteThatWasGivenAnothersFileTakesItsOwn) {
  Process server(folder, kServer);
  Process site(folder, NodeId::site(1));
  take(KeyStep::kStage);
  for (const int given : {0, 1}) {
    KeyFile::read(master).of_site(given).write(folder / "site-1");
    site.look();
    EXPECT_EQ(site.talks_with(server), given == 1);
  }
}

TEST_F(KeyChange, AnotherBareKeyWaitsForTheNextStart) {
  Process server(folder, kServer);
  Process site(folder, NodeId::site(1));
  KeyFile{.key = node::random_key()}.write(master);
  server.look();
  EXPECT_TRUE(site.talks_with(server));
}

TEST_F(KeyChange, NoPartOfAFileReadsAsAWholeOne) {
  take(KeyStep::kStage);
  revoke(0);
  revoke(1);
  const std::string whole = text_of(master);
  for (std::size_t size = 0; size + 1 < whole.size(); ++size) {
    std::ofstream(master) << whole.substr(0, size);
    EXPECT_THROW(KeyFile::read(master), InputError) << size;
  }
}

TEST_F(KeyChange, ANodeKeepsItsKeysWhileItsFileIsBadAndSaysSoOnce) {
  const std::string older = text_of(master);
  Process revoked(folder, NodeId::site(1));
  revoke(1);
  const KeyFile newest = KeyFile::read(master);
  Process server(folder, kServer);
  Process site(folder, NodeId::site(1));
  const std::map<std::string, std::function<void()>> accidents = {
      {"is no later", [&] { std::ofstream(master) << older; }},
      {"cut short", [&] { fs::resize_file(master, 40); }},
      {"No such file", [&] { fs::remove(master); }},
      {"chmod 600", [&] { fs::permissions(master, fs::perms::others_read, fs::perm_options::add); }}};
  for (const auto& [cause, happen] : accidents) {
    happen();
    EXPECT_THAT(server.look(), ElementsAre(testing::FieldsAre(true, HasSubstr(cause))));
    EXPECT_THAT(server.look(), IsEmpty());
    EXPECT_TRUE(server.watch.reports().at(0).refuses_file);
    EXPECT_TRUE(site.talks_with(server));
    EXPECT_FALSE(revoked.reaches(server));
    newest.write(master);
    server.look();
    EXPECT_FALSE(server.watch.reports().at(0).refuses_file);
  }
}

}  // namespace
}  // namespace ranpool::ops
