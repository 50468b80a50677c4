// The reference application's ledgers: in memory, on a disk that loses power in the middle of any write, and
// from the cursors of earlier releases.
#include <gmock/gmock.h>

#include "base/error.h"
#include "base/random.h"
#include "live/system.h"
#include "rig/application/application.h"
#include "sim/watch.h"
#include "support/fake_host.h"
#include "upper/import.h"
#include "upper/lines.h"

namespace ranpool::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using testing::UnorderedElementsAreArray;
using Entries = std::vector<upper::Entry>;
using Image = std::vector<std::uint8_t>;
using Files = std::map<node::Disk::FileNumber, Image>;

/// It notes every way in which a power cut could have left a write: any one page of it, or all but one.
class TearingDisk final : public node::Disk {
 public:
  explicit TearingDisk(Files first = {}) : images(std::move(first)) {}

  std::int64_t epoch() const override { return 0; }
  std::map<FileNumber, std::size_t> files() override {
    std::map<FileNumber, std::size_t> sizes;
    for (const auto& [file, image] : images) sizes[file] = image.size();
    return sizes;
  }
  std::optional<Contents> read(FileNumber file) override {
    return images.contains(file) ? std::optional(Contents{images[file], is_readable}) : std::nullopt;
  }
  void wait() override {}
  State state() override { return is_full ? State::kFailed : State::kDone; }
  void start(const Order& order) override {
    if (is_full) return;
    if (order.remove) images.erase(*order.remove);
    Image& image = images[order.file];
    image.resize(std::max(image.size(), order.bytes.size()));
    const Files before = images;
    std::ranges::copy(order.bytes, image.begin());
    for (std::size_t at = 0; at < order.bytes.size(); at += kPageBytes) {
      std::copy_n(&image[at], kPageBytes, &torn.emplace_back(before)[order.file][at]);
      std::copy_n(&before.at(order.file)[at], kPageBytes, &torn.emplace_back(images)[order.file][at]);
    }
  }

  Files images;
  std::vector<Files> torn;
  bool is_readable = true;
  bool is_full = false;
};

upper::Entry entry(std::uint32_t key, std::uint8_t value, std::uint32_t site = 0) {
  return {site, key, {value}};
}

/// A host that has just booted, with or without a real disk.
struct Booted {
  explicit Booted(node::Disk* its_disk, const std::string& change = "seed=1")
      : scenario(sim::one_site("", {"carriers_per_site=1", "carrier.users=256", change})),
        memory(ReferenceApplication::surviving_bytes(scenario, 0), false),
        disk(its_disk) {}

  Entries start(int site = 0) {
    application.reset();
    if (disk != nullptr) {
      application.emplace(scenario, 0, host.history(), memory.bytes(), *disk, host.counters());
    } else {
      application.emplace(scenario, 0, host.history(), memory.bytes());
    }
    application->claim(site);
    return application->ledger(site).value();
  }
  void save(const Entries& entries) {
    for (const upper::Entry& one : entries) application->note(one, now);
    while (application->unsynced(now += millis(1)) > 0) continue;
  }
  void idle() {
    for (int slot = 0; slot < 20; ++slot) application->unsynced(now += millis(1));
  }

  Scenario scenario;
  fake::Host host;
  live::Mapping memory;
  node::Disk* disk;
  std::optional<ReferenceApplication> application;
  Nanos now = 0;
};

TEST(ModelledLedgers, OutliveACrashAndIfTheyWereSyncedAReboot) {
  Booted host(nullptr);
  EXPECT_THAT(host.start(), IsEmpty());
  host.application->note(entry(3, 1), 0);
  EXPECT_THAT(host.start(), ElementsAre(entry(3, 1)));
  host.save({entry(3, 0), entry(5, 2)});
  host.application->note(entry(5, 3), 0);
  host.application->note(entry(9, 3), 0);
  ReferenceApplication::after_reboot(host.scenario, 0, host.memory.bytes());
  EXPECT_THAT(host.start(), ElementsAre(entry(5, 2)));
  EXPECT_THAT(host.start(), ElementsAre(entry(5, 2)));
}

TEST(ModelledLedgers, TakeNoWriteAfterAnotherClaimOrARestore) {
  Booted host(nullptr);
  host.start();
  ReferenceApplication later(host.scenario, 0, host.host.history(), host.memory.bytes());
  later.claim(0);
  EXPECT_THROW(host.application->note(entry(0, 1), 0), ReplacedError);
  const Image backup(host.memory.bytes().begin(), host.memory.bytes().end());
  later.note(entry(0, 2), 0);
  std::ranges::copy(backup, host.memory.bytes().begin());
  EXPECT_THROW(later.unsynced(0), ReplacedError);
  EXPECT_THAT(host.start(), IsEmpty());
}

Entries pages_of(std::uint8_t value) {
  Entries entries;
  for (std::uint32_t key = 0; key < 200; ++key) entries.push_back(entry(key, value));
  return entries;
}

TEST(LedgerFiles, HaveOneWholeSyncOrTheNextWhereverThePowerGoes) {
  TearingDisk disk;
  Entries older;
  for (const std::uint8_t value : {1, 2, 3}) {
    disk.torn.clear();
    Booted host(&disk);
    EXPECT_EQ(host.start(), older);
    host.save(pages_of(value));
    host.idle();
    std::set<bool> seen;
    for (const Files& files : disk.torn) {
      TearingDisk left(files);
      const Entries found = Booted(&left).start();
      EXPECT_THAT(found, testing::AnyOf(older, pages_of(value)));
      seen.insert(found == older);
    }
    EXPECT_EQ(seen.size(), 2);
    EXPECT_EQ(disk.images.size(), 2);
    older = pages_of(value);
  }
}

TEST(LedgerFiles, ArePutRightWithinASecondIfOlderCopiesAreWrittenOverThem) {
  TearingDisk disk;
  Booted host(&disk);
  host.start();
  host.save({entry(0, 1)});
  const Files older = disk.images;
  host.save({entry(0, 2)});
  disk.images = older;
  host.now += millis(1000);
  host.idle();
  for (const auto& [file, image] : disk.images) {
    TearingDisk half({{file, image}});
    EXPECT_THAT(Booted(&half).start(), ElementsAre(entry(0, 2)));
  }
}

TEST(LedgerFiles, ThatAreLostComeBackFromTheMemoryAfterACrash) {
  TearingDisk disk;
  Booted host(&disk);
  host.start();
  host.save({entry(0, 1)});
  disk.images.clear();
  host.start();
  host.idle();
  EXPECT_THAT(Booted(&disk).start(), ElementsAre(entry(0, 1)));
}

TEST(LedgerFiles, CallNothingSyncedOnceAnotherHostHasClaimedThem) {
  TearingDisk disk;
  Booted old(&disk);
  old.start();
  old.save({entry(0, 1)});
  Booted replacement(&disk);
  EXPECT_THAT(replacement.start(), ElementsAre(entry(0, 1)));
  replacement.save({entry(0, 3)});
  EXPECT_THROW(old.save({entry(0, 2)}), ReplacedError);
  EXPECT_THAT(old.start(), ElementsAre(entry(0, 3)));
}

TEST(LedgerFiles, AreNotGivenOutUntilTheDiskHasTakenTheClaim) {
  TearingDisk disk;
  disk.is_full = true;
  Booted host(&disk);
  EXPECT_THROW(host.start(), std::bad_optional_access);
  disk.is_full = false;
  EXPECT_TRUE(host.application->ledger(0));
}

TEST(LedgerFiles, OutliveGrowthAndAWrongCount) {
  TearingDisk disk;
  for (const char* count : {"sites=3", "sites=30", "sites=1", "sites=4"}) {
    Booted host(&disk, count);
    const Entries found = host.start();
    host.save({entry(found.size(), 1)});
    if (host.scenario.settings.sites == 3) host.save({entry(0, 7, 2)});
  }
  EXPECT_EQ(Booted(&disk, "sites=4").start().size(), 4);
  EXPECT_THAT(Booted(&disk, "sites=4").start(2), ElementsAre(entry(0, 7, 2)));
}

TEST(LedgerFiles, ThatCannotBeReadOrAreOfAnotherShapeAreNotTakenForNone) {
  TearingDisk disk;
  Booted first(&disk);
  first.start();
  first.save({entry(0, 1)});
  first.idle();
  const Files saved = disk.images;
  EXPECT_THAT([&] { Booted(&disk, "carrier.users=8").start(); },
              ThrowsMessage<InputError>(HasSubstr("256 users a site")));
  disk.is_readable = false;
  EXPECT_THROW(Booted(&disk).start(), std::runtime_error);
  disk.is_readable = true;
  EXPECT_EQ(disk.images, saved);
  for (auto& [file, image] : disk.images) image[50] ^= 1;
  EXPECT_THAT([&] { Booted(&disk).start(); }, ThrowsMessage<InputError>(HasSubstr("both damaged")));
}

/// Of place 1, in a pool of 256 places a site.
class ReleasedCursors : public testing::Test {
 protected:
  static constexpr std::size_t kPlaces = 256;

  /// As 0.4.0 to 0.6.0 named it. Earlier ones had 0 for both.
  void add_file(int sites, int servers, const std::vector<Seq>& rows) {
    std::vector<Seq> words(rows.size() * kPlaces * std::max(sites, 1));
    for (std::size_t row = 0; row < rows.size(); ++row)
      words[row * kPlaces * std::max(sites, 1) + 1] = rows[row];
    const auto* begin = reinterpret_cast<const std::uint8_t*>(words.data());
    disk.images[mix(mix(0, kPlaces), 1) + std::uint64_t{2048} * sites + servers] = {
        begin, begin + words.size() * sizeof(Seq)};
  }
  static Entries imported(std::initializer_list<Seq> of_place_1) {
    std::vector<upper::StoredCursor> cursors{{0, 0}};
    for (const Seq seq : of_place_1) cursors.push_back({1, seq});
    for (UserId place = 2; place < kPlaces; ++place) cursors.push_back({place, 0});
    return upper::imported_ledger(0, 0, cursors);
  }

  TearingDisk disk;
};

TEST_F(ReleasedCursors, OfRelease020HaveOnlyThePlaces) {
  add_file(0, 0, {9});
  EXPECT_THAT(Booted(&disk).start(), UnorderedElementsAreArray(imported({9})));
}

TEST_F(ReleasedCursors, AreTheFurthestOfEverySizeWithTheUsersThatWereSetAside) {
  add_file(1, 3, {4});
  // The last was left by a sync that was cut short.
  add_file(2, 3, {first_seq(1), 5 + 1, first_seq(1) + 1});
  EXPECT_THAT(Booted(&disk, "sites=3").start(), UnorderedElementsAreArray(imported({first_seq(1), 5})));
}

TEST_F(ReleasedCursors, AreRecordedSoThatWhatWasNotSyncedMayComeAgain) {
  add_file(1, 3, {4});
  Booted first(&disk);
  first.start();
  first.idle();
  ASSERT_EQ(first.host.rewinds.size(), kPlaces);
  EXPECT_EQ(first.host.rewinds[0].seq, 0);
  EXPECT_EQ(first.host.rewinds[1].seq, 4);

  first.save({upper::entry_of(0, 0, upper::Head{.next_turn = 7})});
  Booted second(&disk);
  second.start();
  second.idle();
  EXPECT_THAT(second.host.rewinds, IsEmpty());
}

TEST_F(ReleasedCursors, AreImportedOnce) {
  add_file(1, 3, {4});
  Booted first(&disk);
  Entries entries = first.start();
  entries.push_back(entry(1000, 1));
  first.save({entries.back()});
  add_file(1, 3, {8});
  EXPECT_EQ(Booted(&disk).start(), entries);
}

TEST_F(ReleasedCursors, InTheStateCountIfTheyAreFurtherThanTheFile) {
  add_file(1, 3, {4});
  Booted host(&disk);
  const daemon::UpperState state(host.scenario.settings, 0, SurvivingLayout(host.memory.bytes()));
  state.log.synced[1] = 6;
  state.log.cursors[1] = 7;
  // Where the record of the map was.
  std::ranges::fill(host.memory.bytes().subspan(state.size, 1024), 0xEE);
  EXPECT_THAT(host.start(), UnorderedElementsAreArray(imported({6})));
}

}  // namespace
}  // namespace ranpool::rig
