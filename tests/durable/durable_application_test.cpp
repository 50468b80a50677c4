#include "api/durable_application.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <latch>
#include <numeric>
#include <thread>

#include "base/random.h"
#include "durable/faulty_storage.h"
#include "durable/frames.h"
#include "support/temp_dir.h"
#include "upper/lines.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Image = std::vector<std::uint8_t>;

constexpr Seq kLargest = 100;

Image block_of(Seq seq) {
  return Image(seq == kLargest ? 262'152 : 9 + seq * 37 % 700, static_cast<std::uint8_t>(seq));
}

/// A ledger of one entry, which counts the blocks.
upper::Entry entry_after(Seq blocks) {
  upper::Entry entry{0, 0, {1}};
  std::memcpy(&entry.value[8], &blocks, sizeof blocks);
  return entry;
}

/// Its state is how many blocks it has had, and it takes only the right next one.
class Counter final : public Receiver {
 public:
  void restore(Bytes saved) override {
    blocks = 0;
    if (!saved.empty()) std::memcpy(&blocks, saved.data(), sizeof blocks);
    restored = blocks;
  }
  void take(const Record& record) override {
    if (record.number != blocks || record.block.seq != blocks ||
        !std::ranges::equal(record.block.bytes, block_of(blocks)))
      throw std::logic_error("not the next block");
    ++blocks;
  }
  Image checkpoint() override {
    const Bytes bytes = durable::bytes_of(blocks);
    return {bytes.begin(), bytes.end()};
  }

  Seq blocks = 0;
  Seq restored = 0;
};

std::vector<upper::Entry> read_ledger(upper::Application& application, int site = 0) {
  application.claim(site);
  while (true) {
    if (const auto entries = application.ledger(site)) return *entries;
    std::this_thread::yield();
  }
}

std::vector<upper::Entry> start(upper::Application& application, int site = 0) {
  std::vector<upper::Entry> entries = read_ledger(application, site);
  while (!application.resume(site)) std::this_thread::yield();
  return entries;
}

void sync(upper::Application& application) {
  while (application.unsynced(0) > 0) std::this_thread::yield();
}

/// Plays the pool, which goes on from the ledger.
struct Life {
  explicit Life(const fs::path& folder, const DurableOptions& options = {})
      : application(folder, counter, options) {
    for (const upper::Entry& entry : start(application)) std::memcpy(&next, &entry.value[8], sizeof next);
    if (counter.blocks != next) throw std::logic_error("the ledger and the receiver differ");
  }
  void send(int count) {
    for (; count > 0; --count, ++next) {
      const Image bytes = block_of(next);
      application.deliver({.seq = next, .bytes = bytes}, entry_after(next + 1), 0);
    }
  }
  void save(int count) {
    send(count);
    sync(application);
  }

  Counter counter;
  DurableApplication application;
  Seq next = 0;
};

class Durable : public testing::Test {
 protected:
  fs::path log() const {
    for (const fs::path& file : fs::directory_iterator(folder)) {
      if (file.extension() == ".log") return file;
    }
    return {};
  }
  Image read() const {
    std::ifstream file(log(), std::ios::binary);
    return {std::istreambuf_iterator(file), {}};
  }
  static void write(const fs::path& path, const Image& image) {
    std::ofstream(path, std::ios::binary)
        .write(reinterpret_cast<const char*>(image.data()), std::ssize(image));
  }
  /// How many blocks a start finds in this log.
  Seq blocks_in(const Image& image) const {
    write(log(), image);
    return Life(folder).next;
  }

  TempDir temporary;
  fs::path folder = temporary.path() / "log";
};

TEST_F(Durable, ReplaysTheLargestBlock) {
  Life(folder).save(kLargest + 2);
  const Life second(folder);
  EXPECT_LE(second.counter.restored, kLargest);
  EXPECT_EQ(second.counter.blocks, kLargest + 2);
}

TEST_F(Durable, ReplaysWhatCameAfterTheLastCheckpoint) {
  {
    Life first(folder);
    first.send(3);
    first.application.finish();
    EXPECT_EQ(first.counter.blocks, 3);
  }
  Life(folder).save(4);
  const Life third(folder);
  EXPECT_EQ(third.counter.restored, 3);
  EXPECT_EQ(third.next, 7);
}

TEST_F(Durable, OpensALogOfRelease070) {
  fs::copy(RANPOOL_SOURCE_DIR "/tests/released/0.7.0/durable-log", folder);
  const Life life(folder);
  EXPECT_EQ(life.counter.restored, 3);
  EXPECT_EQ(life.next, 7);
}

TEST_F(Durable, KeepsWhatComesBetweenSpacedSyncs) {
  const DurableOptions spaced{.sync_interval = std::chrono::milliseconds(20)};
  {
    Life crashed(folder, spaced);
    crashed.save(2);
    crashed.save(3);
  }
  Life finished(folder, spaced);
  EXPECT_EQ(finished.next, 5);
  finished.save(1);
  finished.send(4);
  finished.application.finish();
  EXPECT_EQ(Life(folder).counter.restored, 10);
}

TEST_F(Durable, TakesASiteThatIsAddedDuringTheRun) {
  Life life(folder);
  life.save(2);
  EXPECT_THAT(start(life.application, 1), ElementsAre());
  life.save(1);
  EXPECT_THAT([&] { life.application.claim(0); }, ThrowsMessage<InputError>(HasSubstr("serves one run")));
  life.application.finish();
  EXPECT_EQ(Life(folder).next, 3);
}

// L2300
TEST_F(Durable, RefusesALogThatHasServedOnlyOtherSitesAndLeavesItWhole) {
  const fs::path logs = temporary.path() / "shared";
  fs::create_directory(logs);
  folder = logs / "site-1";
  {
    Life owner(folder);
    // As after an import of the whole pool's cursors, and a turn for site 2.
    for (const upper::Entry& entry : upper::imported_ledger(1, 1, {})) owner.application.note(entry, 0);
    owner.application.note(upper::entry_of(2, 0, upper::Head{.epoch = 1, .next_turn = 7}), 0);
    owner.save(3);
  }
  const auto is_refused = ThrowsMessage<InputError>(HasSubstr("that of site-2, and not of site-1"));
  Counter other;
  {
    DurableApplication alone(folder, other);
    EXPECT_THAT([&] { start(alone, 1); }, is_refused);
  }
  EXPECT_EQ(other.blocks, 0);
  {
    DurableApplication shared(logs, [](int /*site*/) { return std::make_unique<Counter>(); });
    EXPECT_THAT([&] { start(shared, 1); }, is_refused);
  }
  Counter own;
  DurableApplication again(folder, own);
  again.claim(2);
  // One that has been added since.
  EXPECT_THAT(start(again, 4), ElementsAre());
  EXPECT_EQ(own.restored, 0);
  EXPECT_EQ(own.blocks, 3);
}

TEST_F(Durable, AClaimOfSharedStorageFencesOneSiteAndLeavesTheOthers) {
  const Receivers counters = [](int /*site*/) { return std::make_unique<Counter>(); };
  const auto save = [](upper::Application& application, Seq seq) {
    const Image bytes = block_of(seq);
    application.deliver({.seq = seq, .bytes = bytes}, entry_after(seq + 1), 0);
    sync(application);
  };
  DurableApplication first(folder, counters);
  DurableApplication second(folder, counters);
  EXPECT_TRUE(first.shares_storage());
  start(first);
  start(first, 1);
  save(first, 0);
  EXPECT_THAT(start(second), ElementsAre(entry_after(1)));

  save(first, 1);
  first.note({1, 0, {7}}, 0);
  sync(first);
  EXPECT_TRUE(first.has_lost(0));
  EXPECT_FALSE(first.has_lost(1));

  save(second, 1);
  save(second, 2);
  EXPECT_THAT(start(first), ElementsAre(entry_after(3)));
  EXPECT_FALSE(first.has_lost(0));
  EXPECT_THAT(start(second, 1), ElementsAre(upper::Entry{1, 0, {7}}));
  first.finish();
  second.finish();
}

// The dead host was writing either file, which is locked from then on.
TEST_F(Durable, ATakeoverNeedsOnlyOneOfALogAndItsTwin) {
  const Receivers counters = [](int /*site*/) { return std::make_unique<Counter>(); };
  std::signal(SIGIO, SIG_IGN);
  for (const char* name : {"1.log", "1.twin"}) {
    fs::remove_all(folder);
    {
      DurableApplication first(folder, counters, {.checkpoint_bytes = 1000});
      start(first);
      for (Seq seq = 0; seq < 11; ++seq) {
        const Image bytes = block_of(seq);
        first.deliver({.seq = seq, .bytes = bytes}, entry_after(seq + 1), 0);
        sync(first);
      }
    }
    const int lock = open((folder / "site-0" / name).c_str(), O_RDWR | O_CLOEXEC);
    ASSERT_GE(lock, 0) << name;
    if (fcntl(lock, F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "this file system has no leases";
    {
      DurableApplication refused(folder, counters);
      EXPECT_THAT(read_ledger(refused), ElementsAre(entry_after(11)));
    }
    DurableApplication third(folder, counters);
    EXPECT_THAT(start(third), ElementsAre(entry_after(11)));
    close(lock);
  }
}

TEST_F(Durable, WritesATwinOnlyWhileItsLogIsSynced) {
  std::atomic<int> syncs = 0;
  const FaultyStorage storage([&](FaultyStorage::Call call, const fs::path& path) {
    if (call == FaultyStorage::Call::kSync && (path.extension() == ".log" || path.extension() == ".twin")) {
      const auto size = [&](const char* name) { return fs::file_size(path.parent_path() / name); };
      EXPECT_EQ(size("1.twin") + sizeof(durable::FrameHead) < size("1.log"), path.extension() == ".log");
      ++syncs;
    }
    return 0;
  });
  DurableApplication application(folder, [](int /*site*/) { return std::make_unique<Counter>(); });
  start(application);
  application.note(entry_after(0), 0);
  sync(application);
  EXPECT_EQ(syncs, 2);
}

TEST_F(Durable, PassesOnEveryKindOfCallAndKeepsEachSitesLatestEntries) {
  struct Keeper final : Receiver {
    void restore(Bytes /*saved*/) override {}
    void take(const Record& record) override { records.push_back(record); }
    Image checkpoint() override { return {}; }
    std::vector<Record> records;
  } keeper;
  const Image bytes(16);
  const upper::Block block{5, 6, bytes, 7, 8.5F, 9, 10};
  {
    DurableApplication first(folder, keeper);
    start(first);
    first.deliver_in_doubt(block, {1, 0, {1}}, 0);
    first.recovered(block, {.may_repeat = true}, {1, 1, {2}}, 0);
    first.note({1, 0, {}}, 0);
    first.gap({5, 1, 3}, {1, 1, {3}}, 0);
    first.given_up({5, 3, 4}, {2, 1, {4}}, 0);
    first.end({5, 2}, true, {2, 4, {5}}, 0);
    sync(first);
  }
  keeper.records.clear();
  DurableApplication second(folder, keeper);
  EXPECT_THAT(start(second, 1), ElementsAre(upper::Entry{1, 1, {3}}));
  EXPECT_THAT(start(second, 2), ElementsAre(upper::Entry{2, 1, {4}}, upper::Entry{2, 4, {5}}));
  using enum Record::Kind;
  using testing::_;
  using testing::FieldsAre;
  const auto whole = FieldsAre(5, 6, testing::SizeIs(16), 7, 8.5F, 9, 10);
  const auto at = [](Seq seq) { return FieldsAre(5, seq, testing::IsEmpty(), _, _, _, _); };
  ASSERT_EQ(keeper.records.size(), 5);
  const auto is = [&](int index, const auto& matcher) {
    return testing::Value(keeper.records[index], matcher);
  };
  EXPECT_TRUE(is(0, FieldsAre(kDeliverInDoubt, 0, whole, upper::Flags{}, _, _)));
  EXPECT_TRUE(is(1, FieldsAre(kRecovered, 1, whole, upper::Flags{.may_repeat = true}, _, _)));
  EXPECT_TRUE(is(2, FieldsAre(kGap, 2, at(1), _, 3, _)));
  EXPECT_TRUE(is(3, FieldsAre(kGivenUp, 3, at(3), _, 4, _)));
  EXPECT_TRUE(is(4, FieldsAre(kEnd, 4, at(first_seq(2)), _, _, true)));
}

TEST_F(Durable, CompactsItsLog) {
  {
    Life life(folder, {.checkpoint_bytes = 10'000});
    for (int batch = 0; batch < 100; ++batch) life.save(5);
  }
  EXPECT_LT(fs::file_size(log()), 15'000);
  EXPECT_EQ(Life(folder).next, 500);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 2);
}

TEST_F(Durable, HasAllThatItCalledSyncedAfterAKillAtAnyMoment) {
  auto& synced = *static_cast<std::atomic<Seq>*>(
      mmap(nullptr, sizeof(Seq), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  Random random(1);
  for (int kill = 0; kill < 60; ++kill) {
    const Seq before = synced;
    const pid_t child = fork();
    if (child == 0) {
      try {
        Life life(folder, {.checkpoint_bytes = 20'000});
        if (life.next < before) _exit(1);
        while (true) {
          life.send(3);
          synced = life.next - life.application.unsynced(0);
          std::this_thread::sleep_for(std::chrono::microseconds(50));
        }
      } catch (...) {
        _exit(2);
      }
    }
    // Every third dies as it starts.
    int status = 0;
    while (kill % 3 != 0 && synced <= before) ASSERT_EQ(waitpid(child, &status, WNOHANG), 0) << status;
    std::this_thread::sleep_for(std::chrono::microseconds(static_cast<int>(random.uniform() * 5000)));
    ::kill(child, SIGKILL);
    waitpid(child, &status, 0);
    ASSERT_TRUE(WIFSIGNALED(status)) << WEXITSTATUS(status);
  }
  EXPECT_GE(Life(folder).next, synced);
  EXPECT_GE(synced, 40);
}

TEST_F(Durable, TakesATornTailForNoDamage) {
  Image before;
  {
    Life life(folder);
    life.save(2);
    before = read();
    life.save(12);
  }
  // The power goes before the second batch is synced, and with it the first one's seal.
  Image whole = read();
  whole.resize(whole.size() - sizeof(durable::FrameHead));
  const std::size_t synced = before.size() - sizeof(durable::FrameHead);
  std::set<Seq> found;
  for (std::size_t at = synced; at < whole.size(); at += 61) {
    Image holed = whole;
    std::fill_n(&holed[at], std::min<std::size_t>(512, whole.size() - at), 0xA5);
    found.insert(blocks_in(holed));
    found.insert(blocks_in({whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(at)}));
  }
  found.insert(blocks_in(whole));
  std::vector<Seq> all(13);
  std::iota(all.begin(), all.end(), 2);
  EXPECT_THAT(found, testing::ElementsAreArray(all));
}

TEST_F(Durable, RefusesALogInWhichAnySyncedByteHasChangedAndLeavesItAlone) {
  {
    Life life(folder);
    life.save(2);
    life.save(1);
  }
  const Image whole = read();
  std::size_t refused = 0;
  for (std::size_t at = 0; at < whole.size() - sizeof(durable::FrameHead); ++at) {
    Image changed = whole;
    changed[at] ^= 4;
    try {
      // Only padding may change unseen.
      EXPECT_EQ(durable::read_frames(changed).size(), 4) << at;
    } catch (const InputError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, whole.size() - sizeof(durable::FrameHead) - 24);
  Image changed = whole;
  changed[whole.size() - 60] ^= 1;
  EXPECT_THAT([&] { blocks_in(changed); }, ThrowsMessage<InputError>(testing::AllOf(
                                               HasSubstr("1.log is damaged"), HasSubstr("was synced"))));
  EXPECT_EQ(read(), changed);
  EXPECT_THAT([&] { blocks_in({}); }, ThrowsMessage<InputError>(HasSubstr("cut short")));
  EXPECT_EQ(blocks_in(whole), 3);
}

TEST_F(Durable, CallsNothingSyncedOnceAnotherHasClaimedIt) {
  Life old(folder);
  old.save(2);
  Life replacement(folder);
  EXPECT_THAT([&] { old.save(5); }, ThrowsMessage<ReplacedError>(HasSubstr("claimed by another")));
  replacement.save(1);
  EXPECT_EQ(Life(folder).next, 3);
}

TEST_F(Durable, GivesALaterClaimantAllThatARunningOneCalledSynced) {
  auto old = std::make_unique<Life>(folder, DurableOptions{.checkpoint_bytes = 3000});
  for (int round = 0; round < 40; ++round) {
    Seq synced = 0;
    std::jthread running([&] {
      try {
        while (true) {
          old->save(2);
          synced = old->next;
        }
      } catch (const ReplacedError&) {
        return;
      }
    });
    std::this_thread::sleep_for(std::chrono::microseconds(100 * round));
    auto next = std::make_unique<Life>(folder, DurableOptions{.checkpoint_bytes = 3000});
    running.join();
    ASSERT_GE(next->next, synced);
    old = std::move(next);
  }
}

TEST_F(Durable, CallsNothingSyncedOnceItsFolderIsRestored) {
  const fs::path backup = temporary.path() / "backup";
  for (const bool is_in_place : {false, true}) {
    Life life(folder);
    life.save(1);
    const Seq saved = life.next;
    fs::remove_all(backup);
    fs::copy(folder, backup);
    life.save(1);
    if (!is_in_place) fs::remove_all(folder);
    fs::copy(backup, folder, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    EXPECT_THAT([&] { life.save(1); }, ThrowsMessage<ReplacedError>(HasSubstr("restored")));
    EXPECT_EQ(Life(folder).next, saved);
  }
}

TEST_F(Durable, HandsThePoolWhatTheReceiverThrows) {
  Life life(folder);
  life.next = 5;
  life.send(1);
  EXPECT_THROW(life.application.finish(), std::logic_error);
  EXPECT_THROW(life.application.unsynced(0), std::logic_error);
}

TEST_F(Durable, ImportsCursorsOnce) {
  const Network network{.sites = 2, .carriers_per_site = 1, .users_per_carrier = 2, .epoch = 7};
  const std::vector<upper::StoredCursor> cursors{{0, 4}, {1, 0}, {2, first_seq(1)}, {2, 9}, {3, 1}};
  const std::vector<upper::StoredCursor> stranger{{4, 0}};
  EXPECT_THAT([&] { DurableApplication::import(folder, network, stranger, {}); },
              ThrowsMessage<InputError>(HasSubstr("has 4 places")));
  DurableApplication::import(folder, network, cursors, durable::bytes_of(Seq{4}));
  EXPECT_THAT([&] { DurableApplication::import(folder, network, cursors, {}); },
              ThrowsMessage<InputError>(HasSubstr("has a log already")));
  Counter counter;
  DurableApplication application(folder, counter);
  EXPECT_THAT(start(application, 1), testing::UnorderedElementsAreArray(
                                         upper::imported_ledger(7, 1, std::span(cursors).subspan(2))));
  EXPECT_EQ(counter.restored, 4);
}

// H2004
TEST_F(Durable, AStartThatWasRefusedOnAnEmptyLogLeavesItToAnyNode) {
  {
    Life refused(folder);
    refused.application.note(upper::entry_of(2, 0, upper::Writer{7}), 0);
    refused.application.finish();
  }
  Counter own;
  DurableApplication application(folder, own);
  EXPECT_THAT(start(application, 1), ElementsAre());
}

// H2700
TEST_F(Durable, RefusesALogThatWasImportedOnlyForOtherSitesAndLeavesItToItsNode) {
  const Network network{.sites = 3, .carriers_per_site = 1, .users_per_carrier = 2, .epoch = 7};
  const std::vector<upper::StoredCursor> cursors{{0, 4}};
  DurableApplication::import(folder, network, cursors, durable::bytes_of(Seq{4}));
  {
    Counter other;
    DurableApplication mistaken(folder, other);
    EXPECT_THAT([&] { start(mistaken, 1); },
                ThrowsMessage<InputError>(HasSubstr("that of site-0, and not of site-1")));
    EXPECT_NE(other.restored, 4);
  }
  Counter own;
  DurableApplication application(folder, own);
  application.claim(0);
  // The node's other site, which had no cursor.
  EXPECT_THAT(start(application, 2), ElementsAre());
  EXPECT_EQ(own.restored, 4);
}

TEST_F(Durable, ImportsCursorsOnceForEachSiteOfASharedFolder) {
  const Network network{.sites = 2, .carriers_per_site = 1, .users_per_carrier = 2, .epoch = 7};
  const std::vector<upper::StoredCursor> cursors{{0, 4}, {2, 9}};
  const auto of_site = [&](int site) { return std::span(cursors).subspan(site, 1); };
  const auto checkpoint = [](int site) {
    Counter counter;
    counter.blocks = 10 + site;
    return counter.checkpoint();
  };
  DurableApplication::import_shared(folder, network, of_site(1), checkpoint);
  EXPECT_THAT([&] { DurableApplication::import_shared(folder, network, cursors, checkpoint); },
              ThrowsMessage<InputError>(HasSubstr("has a log of site-1 already")));
  DurableApplication::import_shared(folder, network, of_site(0), checkpoint);
  const Counter* latest = nullptr;
  DurableApplication application(folder, [&](int /*site*/) {
    auto counter = std::make_unique<Counter>();
    latest = counter.get();
    return counter;
  });
  for (const int site : {0, 1}) {
    EXPECT_THAT(start(application, site),
                testing::UnorderedElementsAreArray(upper::imported_ledger(7, site, of_site(site))));
    EXPECT_THAT(latest, testing::Field(&Counter::restored, 10 + site));
  }
}

/// Notes the bytes of each record, and counts all calls.
struct Listener final : Receiver {
  void restore(Bytes /*saved*/) override { ++calls; }
  void take(const Record& record) override {
    ++calls;
    blocks.emplace_back(record.block.bytes.begin(), record.block.bytes.end());
    on_take();
  }
  Image checkpoint() override {
    ++calls;
    return {};
  }
  int calls = 0;
  std::vector<Image> blocks;
  std::function<void()> on_take = [] {};
};

TEST_F(Durable, GivesTheReceiverTheBytesThatWereNotTakenAtOnce) {
  Listener listener;
  DurableApplication application(folder, listener, {.take_at_once = [](const upper::Block& /*block*/) {}});
  start(application);
  const Image bytes = block_of(1);
  application.deliver({.bytes = bytes}, entry_after(1), 0);
  application.deliver_in_doubt({.bytes = bytes}, entry_after(2), 0);
  application.recovered({.bytes = bytes}, {}, entry_after(3), 0);
  application.finish();
  EXPECT_THAT(listener.blocks, ElementsAre(Image{}, bytes, bytes));
}

TEST_F(Durable, CallsNoReceiverInAStartThatIsRefusedAndKeepsItsRecords) {
  Life(folder).save(3);
  Listener listener;
  {
    DurableApplication refused(folder, listener);
    read_ledger(refused);
    refused.note({1, 0, {7}}, 0);
    sync(refused);
    refused.finish();
  }
  EXPECT_EQ(listener.calls, 0);
  Life next(folder);
  EXPECT_EQ(next.counter.blocks, 3);
  EXPECT_THAT(start(next.application, 1), ElementsAre(upper::Entry{1, 0, {7}}));
}

TEST_F(Durable, TakesARecordForTheWordToResume) {
  Listener listener;
  DurableApplication application(folder, listener);
  read_ledger(application);
  const Image bytes = block_of(0);
  application.deliver({.bytes = bytes}, entry_after(1), 0);
  application.finish();
  EXPECT_THAT(listener.blocks, ElementsAre(bytes));
}

TEST_F(Durable, BeginsNoCallOnceASuccessorHasBeenRestored) {
  std::latch is_taking(1);
  std::latch is_replaced(1);
  Listener listener;
  listener.on_take = [&] {
    if (listener.blocks.size() > 1) return;
    is_taking.count_down();
    is_replaced.wait();
  };
  DurableApplication old(folder, listener);
  start(old);
  for (Seq seq = 0; seq < 5; ++seq) {
    const Image bytes = block_of(seq);
    old.deliver({.seq = seq, .bytes = bytes}, entry_after(seq + 1), 0);
  }
  old.unsynced(0);
  is_taking.wait();
  const int calls = listener.calls;
  EXPECT_EQ(Life(folder).next, 5);
  is_replaced.count_down();
  EXPECT_THROW(old.finish(), ReplacedError);
  EXPECT_EQ(listener.calls, calls);
}

TEST_F(Durable, ReplaysNothingThatItHasReadAfterALaterClaim) {
  Life(folder).save(2);
  std::atomic<int> reads = 0;
  std::latch is_reading(1);
  std::latch is_replaced(1);
  const FaultyStorage storage([&](FaultyStorage::Call call, const fs::path& /*file*/) {
    if (call != FaultyStorage::Call::kRead || reads++ > 0) return 0;
    is_reading.count_down();
    is_replaced.wait();
    return 0;
  });
  Listener listener;
  DurableApplication late(folder, listener);
  late.claim(0);
  late.resume(0);
  is_reading.wait();
  Life(folder).save(1);
  is_replaced.count_down();
  EXPECT_THROW(late.finish(), ReplacedError);
  EXPECT_EQ(listener.calls, 0);
}

TEST_F(Durable, StartsWithNoRoomForACopyOfItsLog) {
  Life(folder).save(50);
  const std::uintmax_t room = file_size(log()) * 3 / 2;
  const FaultyStorage storage([&](FaultyStorage::Call call, const fs::path& /*file*/) {
    std::uintmax_t used = 0;
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) used += file.file_size();
    return call != FaultyStorage::Call::kRead && used > room ? ENOSPC : 0;
  });
  EXPECT_NO_THROW(Life{folder});
}

void start_in_vain(const fs::path& folder) {
  Listener listener;
  DurableApplication refused(folder, listener);
  read_ledger(refused);
}

TEST_F(Durable, FindsNoBatchThatLandedAfterAnEarlierStartHadRead) {
  Image early;
  {
    Life life(folder);
    life.save(2);
    early = read();
    life.save(3);
  }
  const Image late = read();
  write(folder / "1.log", early);
  for (int starts = 0; starts < 3; ++starts) start_in_vain(folder);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 4);
  write(folder / "1.log", late);
  EXPECT_EQ(Life(folder).next, 2);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 2);
}

TEST_F(Durable, RefusesALogThatGoesOnFromOneThatIsGoneOrOlder) {
  Image older;
  {
    Life life(folder);
    life.save(2);
    older = read();
    life.save(3);
  }
  const Image whole = read();
  start_in_vain(folder);
  const auto is_refused = ThrowsMessage<InputError>(HasSubstr("1.log is missing"));
  fs::remove(folder / "1.log");
  EXPECT_THAT([&] { const Life life(folder); }, is_refused);
  write(folder / "1.log", older);
  EXPECT_THAT([&] { const Life life(folder); }, is_refused);
  write(folder / "1.log", whole);
  EXPECT_EQ(Life(folder).next, 5);
}

TEST_F(Durable, WorksWhereAFolderCannotBeSynced) {
  const FaultyStorage storage(
      [](FaultyStorage::Call /*call*/, const fs::path& file) { return is_directory(file) ? EINVAL : 0; });
  Life(folder).save(2);
  EXPECT_EQ(Life(folder).next, 2);
}

TEST_F(Durable, LosesOnlyTheSiteWhoseFileASuccessorHasMadeStale) {
  std::atomic<bool> is_armed = false;
  std::latch is_syncing(1);
  std::latch is_replaced(1);
  const FaultyStorage storage([&](FaultyStorage::Call call, const fs::path& /*file*/) {
    if (call != FaultyStorage::Call::kSync || !is_armed.exchange(false)) return 0;
    is_syncing.count_down();
    is_replaced.wait();
    return ESTALE;
  });
  const Receivers counters = [](int /*site*/) { return std::make_unique<Counter>(); };
  DurableApplication first(folder, counters);
  DurableApplication second(folder, counters);
  start(first);
  is_armed = true;
  first.note(entry_after(0), 0);
  first.unsynced(0);
  is_syncing.wait();
  start(second);
  is_replaced.count_down();
  sync(first);
  EXPECT_TRUE(first.has_lost(0));
}

TEST_F(Durable, RefusesABackupThatIsUnpackedBesideALaterLog) {
  const fs::path backup = temporary.path() / "backup";
  Life(folder).save(1);
  fs::copy(folder, backup);
  Life running(folder);
  running.save(2);
  fs::copy(backup, folder);
  EXPECT_THAT([&] { running.save(1); }, ThrowsMessage<ReplacedError>(HasSubstr("restored")));
  for (int starts = 0; starts < 2; ++starts)
    EXPECT_THAT([&] { const Life life(folder); }, ThrowsMessage<InputError>(HasSubstr("unpacked beside")));
  fs::remove(folder / "1.log");
  EXPECT_EQ(Life(folder).next, 3);
}

TEST_F(Durable, PilesUpNoFilesWhileItsStartsFail) {
  Life(folder).save(1);
  const Image whole = read();
  write(folder / "1.log", Image(whole.size()));
  for (int starts = 0; starts < 10; ++starts) EXPECT_THROW(const Life life(folder), InputError);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 3);
  write(folder / "1.log", whole);
  EXPECT_EQ(Life(folder).next, 1);
}

TEST_F(Durable, TakesTheLaterOfTwoLogsThatACrashHasLeft) {
  Life(folder).save(1);
  const Image first = read();
  Life(folder).save(1);
  write(folder / "1.log", first);
  write(folder / "2.claim", {});
  EXPECT_EQ(Life(folder).next, 2);
}

TEST_F(Durable, StartsOnNoImportThatWasCutOffUntilItIsRepeated) {
  const Network network{.sites = 2, .carriers_per_site = 1, .users_per_carrier = 2, .epoch = 7};
  const std::vector<upper::StoredCursor> cursors{{0, 4}, {2, 9}};
  const auto failing = [](int site) { return site == 0 ? Image{} : throw std::runtime_error("cut off"); };
  EXPECT_THROW(DurableApplication::import_shared(folder, network, cursors, failing), std::runtime_error);
  DurableApplication application(folder, [](int /*site*/) { return std::make_unique<Counter>(); });
  EXPECT_THAT([&] { start(application, 1); }, ThrowsMessage<InputError>(HasSubstr("repeat it")));
  DurableApplication::import_shared(folder, network, cursors, [](int /*site*/) { return Image{}; });
  for (const int site : {0, 1}) {
    EXPECT_THAT(start(application, site), testing::UnorderedElementsAreArray(upper::imported_ledger(
                                              7, site, std::span(cursors).subspan(site, 1))));
  }
}

TEST_F(Durable, DoesNotShareAFolderWhoseLogItWouldPassOver) {
  Life(folder).save(1);
  const Receivers receivers = [](int /*site*/) { return std::make_unique<Counter>(); };
  EXPECT_THAT([&] { const DurableApplication application(folder, receivers); },
              ThrowsMessage<InputError>(HasSubstr("shares nothing")));
}

}  // namespace
}  // namespace ranpool
