#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "base/random.h"
#include "history/buffer_recorder.h"
#include "history/file.h"
#include "history/ring.h"
#include "support/temp_dir.h"

namespace ranpool::history {
namespace {

constexpr NodeId kNode = NodeId::server(1);

template <typename Wanted>
std::vector<Wanted> events_of(const Stream& stream) {
  std::vector<Wanted> events;
  stream.for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, Wanted>) events.push_back(event);
  });
  return events;
}

/// Whether the stream's holds are of blocks 0 to `count - 1`, in order.
bool holds_count_up(const Stream& stream, std::uint64_t count) {
  Seq next = 0;
  return std::ranges::all_of(events_of<Hold>(stream), [&](const Hold& hold) { return hold.seq == next++; }) &&
         next == count;
}

TEST(Format, KeepsExtremeValues) {
  BufferRecorder recorder(kNode);
  const Attempt widest{
      slot_at(kLongAgo), ~0U, ~0ULL, ~0ULL, End::kMissed, kNever, kNever, {}, kNever, 273, 27, 3, true, true};
  recorder.record(widest);
  const StoredAttempt read = events_of<StoredAttempt>(recorder.finish()).at(0);
  const auto all = [](const Attempt& a) {
    return std::tuple(a.slot, a.user, a.seq, a.digest, a.end, a.t, a.samples_sent, a.server, a.created,
                      a.prbs, a.mcs, a.transmission, a.first_offer, a.first_try);
  };
  EXPECT_EQ(all(read), all(widest));
}

TEST(Format, AnyBytesAreSafeToRead) {
  Random random(1);
  int accepted = 0;
  for (int round = 0; round < 200'000; ++round) {
    std::vector<std::uint8_t> record(2 + random() % 30);
    for (std::uint8_t& byte : record) byte = random();
    record[0] %= 12;
    record[1] = record.size();
    if (decode(record, [](const auto&) {})) ++accepted;
  }
  EXPECT_GT(accepted, 0);
  EXPECT_LT(accepted, 20'000);
}

class Files : public testing::Test {
 protected:
  Stream stream() { return open_streams(dir.path()).at(0); }
  TempDir dir;
};

TEST_F(Files, ALongHistoryReadsBackAndDamageIsNamed) {
  BufferRecorder recorder(kNode, dir.path());
  for (Seq seq = 0; seq < 200'000; ++seq) recorder.record(Hold{7, seq, seq, millis(1)});
  EXPECT_TRUE(holds_count_up(recorder.finish(), 200'000));

  const std::filesystem::path file = folder_of(dir.path()) / kNode.name();
  const auto fails_with = [&](const char* message) {
    EXPECT_THAT([&] { events_of<Hold>(stream()); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  };
  const auto poke = [&](std::size_t offset) {
    File(file, File::Mode::kWrite).write(offset, std::array<std::uint8_t, 1>{99});
  };
  poke(PieceWriter::kRecordsAt);
  fails_with("server-1: a record is damaged");
  std::filesystem::resize_file(file, 1000);
  fails_with("cut short");
  poke(offsetof(FileHeader, version));
  fails_with("history format 99");
  poke(0);
  fails_with("not a history file");
}

TEST_F(Files, EveryFlippedBitIsNoticed) {
  BufferRecorder recorder(kNode, dir.path());
  recorder.begin_life(1);
  for (Seq seq = 0; seq < 10; ++seq) recorder.record(Hold{7, seq, seq, millis(1)});
  recorder.finish();
  const std::filesystem::path path = folder_of(dir.path()) / kNode.name();
  const File file(path, File::Mode::kWrite);
  for (std::size_t bit = 0; bit < 8 * std::filesystem::file_size(path); ++bit) {
    std::array<std::uint8_t, 1> byte{};
    file.read(bit / 8, byte);
    file.write(bit / 8, std::array{static_cast<std::uint8_t>(byte[0] ^ 1 << bit % 8)});
    EXPECT_THROW(events_of<Hold>(stream()), InputError) << "bit " << bit;
    file.write(bit / 8, byte);
  }
  EXPECT_TRUE(holds_count_up(stream(), 10));
}

class Rings : public Files {
 protected:
  static constexpr std::size_t kCapacity = 1 << 16;
  ~Rings() override { ::munmap(memory.data(), memory.size()); }

  MutableBytes memory{
      static_cast<std::uint8_t*>(::mmap(nullptr, Ring::bytes_for(kCapacity), PROT_READ | PROT_WRITE,
                                        MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
      Ring::bytes_for(kCapacity)};
  Ring ring{memory};

  void record(RingRecorder& recorder, int count) {
    for (int i = 0; i < count; ++i) recorder.record(Hold{7, next++, 0, 0});
  }
  void expect_refused_as_trimmed() {
    EXPECT_THAT([&] { stream(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("trimmed")));
  }
  Seq next = 0;
};

TEST_F(Rings, OverflowIsRecordedAndRecordingGoesOn) {
  RingRecorder recorder(ring, 1);
  for (Seq seq = 0; seq < 10'000; ++seq) recorder.record(Hold{7, seq, seq, 0});
  RingDrain drain(ring, dir.path(), kNode);
  drain.drain();
  recorder.record(Hold{8, 0, 0, 0});
  drain.drain();
  const std::vector<Hold> holds = events_of<Hold>(stream());
  EXPECT_GT(stream().header().lost, 0);
  EXPECT_EQ(holds.size() + stream().header().lost, 10'001);
  EXPECT_EQ(holds.back().user, 8);
}

TEST_F(Rings, EachLifesLastActIsKept) {
  RingRecorder(ring, 1).set_last_act(111);
  RingRecorder(ring, 2).set_last_act(222);
  RingDrain(ring, dir.path(), kNode).drain();
  EXPECT_EQ(events_of<Start>(stream()).at(1).previous_last_act, 111);
  EXPECT_EQ(stream().header().last_act, 222);
}

TEST_F(Rings, ABoundedHistoryKeepsItsNewestRecordsAndIsNeverTakenForWhole) {
  constexpr std::uint64_t kBound = 256 << 10;
  const TempDir copies;
  for (Life life = 1; life <= 20; ++life) {
    RingRecorder recorder(ring, life);
    RingDrain drain(ring, dir.path(), kNode, {kBound});
    for (int batch = 0; batch < 10; ++batch) {
      record(recorder, 500);
      drain.drain();
      std::uint64_t used = 0;
      for (const auto& file : std::filesystem::directory_iterator(folder_of(dir.path())))
        used += file.file_size();
      ASSERT_LE(used, kBound);
    }
    std::filesystem::copy(
        folder_of(dir.path()), folder_of(copies.path()),
        std::filesystem::copy_options::overwrite_existing | std::filesystem::copy_options::recursive);
  }
  expect_refused_as_trimmed();
  const Stream kept = open_streams(dir.path(), Trimmed::kAllowed).at(0);
  const std::vector<Hold> holds = events_of<Hold>(kept);
  EXPECT_GT(kept.header().length, kBound * 3 / 4);
  EXPECT_EQ(holds.back().seq, next - 1);
  EXPECT_EQ(holds.front().seq, next - holds.size());
  EXPECT_TRUE(holds_count_up(open_streams(copies.path()).at(0), next))
      << "frequent copies add up to all of it";
}

TEST_F(Rings, OldRecordsGoThoughThereIsRoomForThem) {
  RingRecorder recorder(ring, 1);
  RingDrain drain(ring, dir.path(), kNode, {.most_age = std::chrono::milliseconds(20)});
  record(recorder, 5);
  drain.drain();
  ::usleep(21'000);
  record(recorder, 3);
  drain.drain();
  expect_refused_as_trimmed();
  EXPECT_EQ(events_of<Hold>(open_streams(dir.path(), Trimmed::kAllowed).at(0)).size(), 3);
}

TEST_F(Rings, DiscardedRecordsShowWhetherOrNotMoreFollow) {
  RingRecorder recorder(ring, 1);
  RingDrain drain(ring, dir.path(), kNode);
  record(recorder, 5);
  drain.drain();
  record(recorder, 5);
  EXPECT_GT(drain.discard(), 0);
  EXPECT_GT(stream().header().lost, 0);
  record(recorder, 5);
  drain.drain();
  expect_refused_as_trimmed();
}

TEST_F(Rings, RecordsThatAnEarlierLifeDiscardedShow) {
  {
    RingRecorder recorder(ring, 1);
    record(recorder, 5);
    RingDrain(ring, dir.path(), kNode).drain();
    record(recorder, 5);
    // With no piece open it writes nothing, as on a disk that fails.
    RingDrain(ring, dir.path(), kNode).discard();
  }
  const RingRecorder recorder(ring, 2);
  RingDrain(ring, dir.path(), kNode).drain();
  expect_refused_as_trimmed();
}

TEST_F(Rings, AFolderThatIsClearedUnderItsWriterIsNotTakenForWhole) {
  RingRecorder recorder(ring, 1);
  RingDrain drain(ring, dir.path(), kNode);
  drain.drain();
  std::filesystem::remove_all(folder_of(dir.path()));
  record(recorder, 5);
  drain.drain();
  expect_refused_as_trimmed();
  EXPECT_TRUE(holds_count_up(open_streams(dir.path(), Trimmed::kAllowed).at(0), 5));
}

TEST_F(Rings, ATornHistoryDoesNotKeepItsNodeFromStarting) {
  RingRecorder first(ring, 7);
  RingDrain(ring, dir.path(), kNode).drain();
  const std::filesystem::path file = folder_of(dir.path()) / kNode.name();
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  RingRecorder second(ring, 8);
  RingDrain(ring, dir.path(), kNode).drain();
  EXPECT_EQ(Piece(file).header().life, 8);
  EXPECT_THAT([&] { stream(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("cut short")));
}

TEST_F(Rings, AnOldCopyOfTheRingOrANewRingRepeatsNothing) {
  std::vector<std::uint8_t> old;
  for (Life life = 1; life <= 5; ++life) {
    if (life == 2 || life == 4) std::ranges::copy(old, memory.begin());
    if (life == 5) std::ranges::fill(memory, 0);
    if (life > 1) {
      EXPECT_EQ(ring.is_behind(stream().pieces().back()), life != 3) << life;
    }
    RingRecorder recorder(ring, life);
    RingDrain drain(ring, dir.path(), kNode);
    record(recorder, 5);
    if (life == 1) old.assign(memory.begin(), memory.end());
    record(recorder, 5);
    drain.drain();
  }
  EXPECT_TRUE(holds_count_up(stream(), next));
  EXPECT_EQ(events_of<Start>(stream()).size(), 5);
}

TEST_F(Rings, SigkillAtAnyMomentNeitherLosesNorRepeatsAnEvent) {
  constexpr Life kLives = 60;
  for (Life life = 1; life <= kLives; ++life) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      RingRecorder recorder(ring, life);
      RingDrain drain(ring, dir.path(), kNode);
      for (;;) {
        for (int i = 0; i < 1000; ++i) recorder.record(Hold{7, recorder.count(), 0, 0});
        drain.drain();
        recorder.set_last_act(life);
      }
    }
    while (ring.last_act() != life) ::usleep(50);
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  const RingRecorder last(ring, kLives + 1);
  RingDrain(ring, dir.path(), kNode).drain();
  EXPECT_GE(last.count(), 1000 * kLives);
  EXPECT_TRUE(holds_count_up(stream(), last.count()));
}

}  // namespace
}  // namespace ranpool::history
