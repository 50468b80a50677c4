// Only a server that polls gives each shard a thread of its own, so only here can ThreadSanitizer see them
// race.
#include "rig/operate/by_hand.h"

namespace ranpool::rig {
namespace {

using PollingShards = ByHandTest;

TEST_F(PollingShards, RunSideBySideThroughAnOverloadAnOutageAndACrash) {
  const std::vector<int> cpus = live::allowed_cpus();
  if (cpus.size() < 2) GTEST_SKIP() << "two shards need two CPUs to poll on";
  scenario = folder.write("test.yaml", R"(
duration_s: 0.12
sites: 2
carriers_per_site: 2
pool: {servers: 2, cores_per_server: 2, shards: 2}
traffic: {uplink_load: 0.1}
events: [{at_s: 0.03, do: surge, uplink_load: 1, downlink_load: 1, for_s: 0.01}]
)");
  const auto start_polling = [&](int index) {
    const NodeId node = NodeId::server(index);
    const std::string name = node.name();
    install(node);
    Child::Command server =
        command({"ranpool", "server", path(name), std::to_string(index), "--keys", path("keys"), "--poll"},
                name + ".log");
    server.cpus = {cpus[2 * index % cpus.size()], cpus[(2 * index + 1) % cpus.size()]};
    release_port(node);
    children.try_emplace(node, server);
  };
  ASSERT_NO_FATAL_FAILURE(start_in_time([&] {
    for (const auto& [node, address] : book.nodes)
      node.kind() == NodeKind::kServer ? start_polling(node.index()) : start(node);
  }));

  sleep_until(millis(50));
  children.at(NodeId::upper(0)).signal(SIGSTOP);
  sleep_until(millis(80));
  children.erase(NodeId::server(1));
  std::filesystem::remove(path("server-1.log"));
  start_polling(1);
  children.at(NodeId::upper(0)).signal(SIGCONT);
  ASSERT_TRUE(test::eventually([&] { return are_all_up(); })) << text("server-1.log");
  let_run_until(live::Timebase(book.epoch, book.time_scale).now() + millis(220));
  stop_all();

  Words gather = {"ranpool", "gather", "--out", path("run")};
  for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
  const nlohmann::json report = json("run/report.json");
  for (const char* promise : {"one_outcome", "two_copies", "in_order", "downlink"})
    EXPECT_EQ(report["promises"][promise], true) << text();
  for (const nlohmann::json& site : report["sites"]) EXPECT_GT(site["acked_mbps"], 0) << text();
}

}  // namespace
}  // namespace ranpool::rig
