#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "base/random.h"
#include "history/buffer_recorder.h"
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
  poke(sizeof(FileHeader));
  fails_with("server-1: a record is damaged");
  std::filesystem::resize_file(file, 1000);
  fails_with("cut short");
  poke(offsetof(FileHeader, version));
  fails_with("history format 99");
  poke(0);
  fails_with("not a history file");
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
};

TEST_F(Rings, OverflowIsRecordedAndRecordingGoesOn) {
  RingRecorder recorder(ring, 1);
  for (Seq seq = 0; seq < 10'000; ++seq) recorder.record(Hold{7, seq, seq, 0});
  RingDrain drain(ring, dir.path(), kNode);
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
