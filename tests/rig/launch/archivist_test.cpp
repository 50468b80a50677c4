#include "daemon/archivist.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>

#include "history/file.h"
#include "history/stream.h"
#include "support/loopback.h"
#include "support/temp_dir.h"

namespace ranpool::daemon {
namespace {

using test::eventually;

TEST(Archivist, ADiskThatStallsCostsARunNoEvents) {
  constexpr NodeId kNode = NodeId::server(0);
  constexpr int kBatches = 10;
  constexpr int kEventsInABatch = 2000;  // over a third of the ring
  const live::Descriptor shared(memfd_create("rings", MFD_CLOEXEC));
  PartTable table(shared);
  provide(table, {kNode, Part::kCounters, sizeof(node::Counters)});
  provide(table, {kNode, Part::kRing, history::Ring::bytes_for(1 << 16)});
  const NodeMemory memory(shared);
  history::RingRecorder recorder(memory.ring(kNode), 1);
  const TempDir folder;
  Archivist archivist(memory, {kNode}, folder.path());

  // While a lease is held, opening the file to write blocks, and its holder gets a signal.
  const std::filesystem::path file = history::folder_of(folder.path()) / kNode.name();
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(file); }));
  const live::Descriptor lease(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::signal(SIGIO, SIG_IGN);
  ASSERT_TRUE(eventually([&] { return fcntl(lease.number(), F_SETLEASE, F_RDLCK) == 0 || errno != EAGAIN; }));
  if (fcntl(lease.number(), F_SETLEASE, F_RDLCK) != 0 && errno != EAGAIN) GTEST_SKIP() << "no leases here";

  Seq seq = 0;
  for (int batch = 0; batch < kBatches; ++batch) {
    for (int event = 0; event < kEventsInABatch; ++event) recorder.record(history::Hold{7, seq++, 0, 0});
    ASSERT_TRUE(eventually([&] { return memory.ring(kNode).is_drained(); }));
  }
  fcntl(lease.number(), F_SETLEASE, F_UNLCK);
  archivist.finish();
  const history::Stream stream = history::open_streams(folder.path()).at(0);
  EXPECT_EQ(stream.header().lost, 0);
  EXPECT_GT(stream.header().length, 10 * seq);
}

TEST(Archivist, ANodeOfARunWaitsForRoomInItsRing) {
  constexpr NodeId kNode = NodeId::server(0);
  constexpr Seq kEvents = 10'000;  // which fill the ring 30 times over
  const live::Descriptor shared(memfd_create("rings", MFD_CLOEXEC));
  PartTable table(shared);
  provide(table, {kNode, Part::kCounters, sizeof(node::Counters)});
  provide(table, {kNode, Part::kRing, history::Ring::bytes_for(1 << 12)});
  const NodeMemory memory(shared);
  const TempDir folder;
  Archivist archivist(memory, {kNode}, folder.path());
  history::RingRecorder recorder(memory.ring(kNode), 1);
  for (Seq seq = 0; seq < kEvents; ++seq) recorder.record(history::Hold{7, seq, 0, 0});
  archivist.finish();

  const history::Stream stream = history::open_streams(folder.path()).at(0);
  EXPECT_EQ(stream.header().lost, 0);
  Seq next = 0;
  stream.for_each([&]<typename Event>(const Event& event, Bytes /*record*/) {
    if constexpr (std::is_same_v<Event, history::Hold>) next += event.seq == next ? 1 : 0;
  });
  EXPECT_EQ(next, kEvents);
}

}  // namespace
}  // namespace ranpool::daemon
