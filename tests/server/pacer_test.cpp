#include "server/downlink/pacer.h"

#include "server/shard.h"
#include "server/small_pool.h"
#include "server/storage/relayer.h"

namespace ranpool::server {
namespace {

TEST(Pacer, ALargeSlotLeavesWholeThoughThereIsNoMemoryForASendJob) {
  constexpr std::size_t kBytes = 100'000;
  constexpr std::size_t kDatagrams = 80;
  const protocol::Settings settings = a_site_each();
  fake::Host host;
  host.sends_by_jobs = true;
  Shared shared(settings, kOwner, host);
  protocol::Context context(settings, kOwner, host, 4 << 20, 0);
  Peers peers(context, shared.liveness, [](NodeId /*peer*/, Peers::Change /*change*/) {});
  Relayer relayer(context);
  Sites sites(context, peers, relayer, shared.lanes);
  JobQueue jobs(context);
  ShardAdmission admission(context, peers, shared.books);
  const protocol::DownlinkWindows windows(settings);
  Pacer pacer({context, peers, sites, jobs, admission}, windows);

  EncodedSlot encoded{sites.find(0), kSlot, {context.arena, 1}, context.arena.buffer(kBytes)};
  protocol::Train train(settings, encoded.memory.bytes());
  for (std::size_t left = kDatagrams; left > 0; --left) {
    train.add_with(protocol::RecordPart{}, fake::Block(1000));
    train.flush();
  }
  encoded.trains[0] = train.finish();
  ASSERT_TRUE(is_sent_by_jobs(settings.cores_per_server, std::ssize(encoded.trains[0])));
  std::vector<Arena::Ptr<SendJob>> all_memory;
  while (auto job = jobs.make<SendJob>()) all_memory.push_back(std::move(job));

  context.now = slot_start(kSlot) + windows.plain().start;
  pacer.add(std::move(encoded));
  std::optional<std::size_t> sent_when_told;
  for (; !sent_when_told && context.now < slot_end(kSlot); context.now += micros(10))
    pacer.on_time([&](int /*site*/, Slot /*slot*/) { sent_when_told = host.sent.size(); });
  EXPECT_EQ(sent_when_told, kDatagrams);
}

}  // namespace
}  // namespace ranpool::server
