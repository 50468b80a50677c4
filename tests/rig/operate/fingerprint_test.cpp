#include "protocol/fingerprint.h"

#include <gmock/gmock.h>

#include "config/keys.h"
#include "daemon/folder.h"
#include "rig/scenario/scenario.h"
#include "support/temp_dir.h"

namespace ranpool::config {
namespace {

struct Change {
  std::string value;
  std::string why_nodes_may_differ = {};
};

std::map<std::string, Change> changes() {
  return {
      {"duration_s", {"5", "a node only stops making traffic of its own"}},
      {"sites", {"7"}},
      {"carriers_per_site", {"3"}},
      {"carrier.prbs", {"106"}},
      {"carrier.users", {"32"}},
      {"carrier.antennas", {"4"}},
      {"carrier.scs_khz", {"15"}},
      {"carrier.ul_layers", {"2"}},
      {"carrier.dl_layers", {"2"}},
      {"carrier.block_check", {"crc"}},
      {"carrier.tdd", {"DDDSU"}},
      {"radio.combining", {"radio"}},
      {"radio.hands_over", {"symbols"}},
      {"radio.kept_mb", {"8", "a site's own memory"}},
      {"harq.deadline_us", {"2500"}},
      {"harq.plan_lead_slots", {"3"}},
      {"harq.soft_state_ms", {"50", "a server's own memory"}},
      {"downlink.lead_slots", {"4"}},
      {"downlink.advance_us", {"100"}},
      {"pool.servers", {"41"}},
      {"pool.cores_per_server", {"20", "a server admits for its own cores; the shards are compared"}},
      {"pool.shards", {"3"}},
      {"pool.domains", {"4"}},
      {"pool.uppers", {"2"}},
      {"pool.dus", {"true"}},
      {"pool.shared_storage", {"true"}},
      {"pool.policy", {"fifo"}},
      {"pool.port_gbps", {"200"}},
      {"pool.silence_us", {"300"}},
      {"pool.held_mb", {"100", "a server's own memory"}},
      {"pool.sharing", {"false"}},
      {"pool.soft_state", {"none"}},
      {"pool.ack_after", {"disk"}},
      {"pool.site_weights", {"[1, 2, 3, 4, 5, 6]"}},
      {"spool.mb", {"off", "a server's own disk"}},
      {"spool.after_ms", {"10", "a server's own disk"}},
      {"spool.bound_ms", {"80", "a server's own disk"}},
      {"history.mb", {"off", "a node's own records"}},
      {"decoder.kind", {"tunable"}},
      {"decoder.max_iterations", {"6", "a server's own decoder"}},
      {"decoder.us_per_block", {"20", "a server's own decoder"}},
      {"decoder.spread", {"0.1", "a server's own decoder"}},
      {"fronthaul.gbps", {"50"}},
      {"fronthaul.site_gbps", {"10"}},
      {"fronthaul.buffer_kb", {"4096", "a server hurries only its own sites, within their shares"}},
      {"fronthaul.distance_km", {"10"}},
      {"fronthaul.mtu", {"1500"}},
      {"fronthaul.transport", {"dpdk", "no datagram passes between the two"}},
      {"fronthaul.vlan", {"7", "a switch may change the tag, and frames with a wrong one are counted"}},
      {"fronthaul.priority", {"3", "only switches read it"}},
      {"fronthaul.pacing", {"false"}},
      {"fronthaul.compression", {"9"}},
  };
}

class Fingerprint : public testing::Test {
 protected:
  std::uint32_t of_pool(const form::Entries& entries) const {
    folder.write(kDeploymentFile, form::to_yaml(entries));
    return protocol::fingerprint_of(read_deployment(folder.path()).settings);
  }
  std::uint32_t of_sheet(const std::string& second_row) const {
    folder.write("cells.csv", "site,prbs,fibre_km\nA,273,15\n" + second_row + "\n");
    return of_pool({{"cells", "cells.csv"}});
  }
  std::uint32_t of_network(const std::string& lines, const std::string& third_host = "203.0.113.3") const {
    protocol::Settings settings;
    settings.servers = 3;
    const std::string nodes = "nodes: {server-0: 203.0.113.1:1, server-1: 203.0.113.2:2, server-2: ";
    const std::string epoch = lines.starts_with("epoch_ns") ? "" : "epoch_ns: 0\n";
    daemon::take_from_book(settings, live::read_address_book(folder.write(
                                         "network.yaml", epoch + lines + nodes + third_host + ":3}")));
    return protocol::fingerprint_of(settings);
  }

  TempDir folder;
};

TEST_F(Fingerprint, ChangesWithEverySettingButThoseInWhichNodesMayDiffer) {
  const std::map<std::string, Change> all = changes();
  const form::Entries base = {
      {"sites", "6"}, {"pool.uppers", "6"}, {"pool.shards", "2"}, {"carrier.antennas", "2"}};
  const Deployment any;
  deployment_keys(any, [&](std::string_view name, const auto&, const auto&) {
    // They count through what is read from the sheet, as the next test shows.
    if (name.starts_with("cells")) return;
    const auto change = all.find(std::string(name));
    ASSERT_NE(change, all.end()) << name << " is new: must nodes agree on it?";
    form::Entries changed = base;
    std::erase_if(changed, [&](const auto& entry) { return entry.first == name; });
    changed.emplace_back(name, change->second.value);
    if (name == "fronthaul.vlan") changed.emplace_back("fronthaul.transport", "dpdk");
    EXPECT_EQ(of_pool(changed) != of_pool(base), change->second.why_nodes_may_differ.empty()) << name;
  });
}

TEST_F(Fingerprint, StaysWhenThePoolGainsAServer) {
  for (const std::string nodes : {"server-0: 127.0.0.1:1, server-1: 127.0.0.1:2, server-2: 127.0.0.1:3",
                                  "server-0: 127.0.0.1:1, server-1: 127.0.0.2:2, server-2: 127.0.0.3:3",
                                  "server-0: 127.0.0.1:1, server-1: 127.0.0.2:2, server-2: 127.0.0.1:3",
                                  "server-0: 192.0.2.1:1, server-1: 192.0.2.2:2, server-2: 192.0.2.3:3",
                                  "server-0: 192.0.2.1:1, server-1: 192.0.2.2:2, server-2: 192.0.2.1:3"}) {
    const live::AddressBook book =
        live::read_address_book(folder.write("network.yaml", "epoch_ns: 0\nnodes: {" + nodes + "}"));
    protocol::Settings first;
    first.servers = 3;
    daemon::take_from_book(first, book);
    protocol::Settings grown = first;
    grown.founding = std::make_shared<const protocol::Settings>(first);
    grown.servers = 4;
    daemon::take_from_book(grown, book);
    EXPECT_EQ(protocol::fingerprint_of(grown), protocol::fingerprint_of(first)) << nodes;
  }
}

TEST_F(Fingerprint, ChangesWithAnyCarriersWidthAndAnySitesFibre) {
  EXPECT_NE(of_sheet("B,51,10"), of_sheet("B,106,10"));
  EXPECT_NE(of_sheet("B,51,10"), of_sheet("B,51,5"));
}

TEST_F(Fingerprint, ChangesWithEachSettingOfOneCarrier) {
  const auto with = [&](const std::string& row) {
    folder.write(
        "cells.csv",
        "site,scs_khz,duplex,antennas,ul_layers,dl_layers,block_check\nA,15,TDD,4,4,4,crc\nA," + row);
    return of_pool({{"cells", "cells.csv"}, {"carrier.tdd", "DU"}});
  };
  for (const char* row : {"15,FDD,2,1,1,pool", "30,TDD,2,1,1,pool", "30,FDD,4,1,1,pool", "30,FDD,2,2,1,pool",
                          "30,FDD,2,1,2,pool", "30,FDD,2,1,1,crc"})
    EXPECT_NE(with(row), with("30,FDD,2,1,1,pool")) << row;
}

TEST_F(Fingerprint, OneChangeIsNamedWithoutWhatFollowsFromIt) {
  const auto settings_of = [&](const std::string& keys, const std::string& second_row) {
    folder.write("cells.csv", "site,prbs,fibre_km,ul_prb_util\nA,106,10,0.1\n" + second_row + "\n");
    return rig::load_scenario(folder.write("scenario.yaml", keys)).settings;
  };
  const auto named = [&](const protocol::Settings& theirs, const protocol::Settings& ours) {
    return protocol::explain_values(ours, protocol::values_to_compare(theirs));
  };
  const std::string sheet = "cells: cells.csv";
  const protocol::Settings ours = settings_of(sheet, "B,51,5,0.2");
  for (const char* row : {"B,78,5,0.2", "B,273,5,0.2"})
    EXPECT_EQ(named(settings_of(sheet, row), ours), "its list of carriers (from cells) differs from ours");
  EXPECT_EQ(named(settings_of(sheet, "B,51,15,0.2"), ours),
            "its list of the sites' fibre lengths differs from ours");
  EXPECT_EQ(named(settings_of(sheet, "B,51,5,0.2\nC,51,5,0.2"), ours), "its sites is 3, and ours is 2");
  const protocol::Settings plain = settings_of("seed: 1", "");
  EXPECT_EQ(named(settings_of("sites: 100", ""), plain), "its sites is 100, and ours is 240");
  EXPECT_EQ(named(settings_of("pool: {servers: 80}", ""), plain), "its pool.servers is 80, and ours is 40");
  EXPECT_EQ(named(settings_of("carrier: {tdd: DDDSU}", ""), plain), "its carrier.tdd differs from ours");
}

TEST_F(Fingerprint, ChangesWithTheNetworksTimeAndShape) {
  const std::set<std::uint32_t> all = {
      of_network(""),
      of_network("", "203.0.113.2"),
      of_network("epoch_ns: 1\n"),
      of_network("time_scale: 1.001\n"),
      of_network("multicast: 239.192.0.0:20000\n"),
      of_network("multicast: 239.192.0.0:20001\n"),
      of_network("switch_uplink: [203.0.113.9:4]\nswitch_downlink: [203.0.113.9:5]\n")};
  EXPECT_EQ(all.size(), 7);
}

}  // namespace
}  // namespace ranpool::config
