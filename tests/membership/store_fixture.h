#pragma once

#include <gmock/gmock.h>

#include "membership/etcd_server.h"
#include "membership/follower_thread.h"

namespace ranpool::membership {

inline constexpr NodeId kServer = NodeId::server(1);

class StoreTest : public testing::TestWithParam<std::string> {
 protected:
  StoreTest() {
    if (GetParam() != "file") etcd.emplace(GetParam() == "secure_etcd").write_config(folder);
  }
  PoolMap set(NodeId node, State state) const {
    return update(*open_store(folder.path()), settings,
                  [&](PoolMap& pool_map) { pool_map.set(node, state); });
  }
  PoolMap stored() const {
    return update(*open_store(folder.path()), settings, [](PoolMap&) {});
  }
  FollowerThread follow(Millis first_wait = Millis(60'000)) {
    return {settings,
            open_stores(folder.path(), settings),
            {{{kServer, &counters}},
             &known_map,
             [this](NodeId /*node*/) -> node::Duty& { return duty; },
             [this](bool trouble, const std::string& /*text*/) { warnings += trouble ? 1 : 0; }},
            first_wait};
  }
  bool shows(node::Counter gauge, std::int64_t value) const {
    return test::eventually([&] { return counters.get(gauge) == value; });
  }

  protocol::Settings settings;
  TempDir folder;
  std::optional<EtcdServer> etcd;
  node::Counters counters;
  node::Duty duty;
  node::KnownMap known_map;
  std::atomic<int> warnings = 0;
};

}  // namespace ranpool::membership
