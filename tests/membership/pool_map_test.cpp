#include <gmock/gmock.h>

#include "base/error.h"
#include "membership/etcd_config.h"
#include "membership/pool_map.h"
#include "support/temp_dir.h"

namespace ranpool::membership {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class PoolMapTest : public testing::Test {
 protected:
  PoolMapTest() {
    settings.servers = 3;
    settings.sites = 2;
  }
  /// As `update` does: nothing of a refused change is kept.
  void change(Change what, const std::vector<const char*>& names) {
    std::vector<NodeId> nodes;
    nodes.reserve(names.size());
    for (const char* name : names) nodes.push_back(pool_map.node_named(name));
    PoolMap next = pool_map;
    apply(next, what, nodes);
    next.next_version();
    pool_map = next;
  }

  protocol::Settings settings;
  PoolMap pool_map{settings};
};

TEST_F(PoolMapTest, ANodeIsRemovedOnlyOnceDrainedOrByForce) {
  const NodeId server = NodeId::server(1);
  change(Change::kDrain, {"server-1"});
  EXPECT_THAT([&] { change(Change::kRemove, {"server-1"}); },
              ThrowsMessage<InputError>(HasSubstr("--force")));
  pool_map.set(server, State::kDrained);
  change(Change::kDrain, {"server-1"});
  EXPECT_EQ(pool_map.state(server), State::kDrained);
  change(Change::kRemove, {"server-1"});
  change(Change::kRemoveUndrained, {"site-0"});
  EXPECT_EQ(pool_map.state(server), State::kOut);
  EXPECT_EQ(PoolMap(settings, pool_map.json()), pool_map);
  change(Change::kAdd, {"server-1", "site-0"});
  for (int index = 0; index < settings.servers; ++index)
    EXPECT_EQ(pool_map.state(NodeId::server(index)), State::kIn) << index;
  for (int index = 0; index < settings.sites; ++index)
    EXPECT_EQ(pool_map.state(NodeId::site(index)), State::kIn) << index;
}

using Term = node::Members::Term;

TEST_F(PoolMapTest, AddingAndRemovingDateANodeAndACallBackIsDatedApart) {
  const auto term = [&] { return PoolMap(settings, pool_map.json()).members().of(NodeId::server(1)); };
  change(Change::kDrain, {"server-1"});
  change(Change::kAdd, {"server-1"});
  EXPECT_EQ(term(), (Term{.called = 2}));
  change(Change::kRemoveUndrained, {"server-1"});
  change(Change::kRemove, {"server-1"});
  EXPECT_EQ(term(), (Term{true, 3, false, 2}));
  change(Change::kAdd, {"server-1"});
  change(Change::kDrain, {"server-1"});
  EXPECT_EQ(term(), (Term{false, 5, false, 5}));
}

TEST_F(PoolMapTest, AMapWithoutDatesGetsThemForGoodAtTheNextChange) {
  pool_map = PoolMap(settings, R"({"format": 1, "version": 4, "servers": 3, "sites": 2,
      "nodes": {"server-2": "out", "site-0": "drained", "site-1": "out"}})");
  pool_map.leave_out(std::array{NodeId::site(1)});
  change(Change::kAdd, {"site-0"});
  const node::Members expected{5, {{NodeId::server(2), {true, 4}}, {NodeId::site(1), {true, 0}}}};
  EXPECT_EQ(PoolMap(settings, pool_map.json()).members(), expected);
}

TEST_F(PoolMapTest, EverySiteThatCarriesTrafficKeepsTwoServers) {
  change(Change::kDrain, {"server-0"});
  const auto refused = ThrowsMessage<InputError>(HasSubstr("needs 2"));
  EXPECT_THAT([&] { change(Change::kDrain, {"server-1"}); }, refused);
  EXPECT_THAT([&] { change(Change::kRemoveUndrained, {"server-1"}); }, refused);
  change(Change::kRemoveUndrained, {"site-0", "site-1", "server-1"});
  EXPECT_THAT([&] { change(Change::kAdd, {"site-0"}); }, refused);
  change(Change::kAdd, {"site-0", "server-0"});
  EXPECT_EQ(pool_map.state(NodeId::site(0)), State::kIn);
}

TEST_F(PoolMapTest, ABadMapNamesItsFault) {
  const std::string head = R"({"format": 1, "version": 4, "servers": 3, "sites": 2, )";
  EXPECT_EQ(PoolMap(settings, "\xEF\xBB\xBF" + head + "\r\n\"nodes\": {}}").version(), 4);
  for (const auto& bad : std::vector<std::pair<std::string, std::string>>{
           {"", "parse error"},
           {"[]", "'format'"},
           {R"({"format": 4})", "format 4"},
           {R"({"format": 1, "servers": 4, "sites": 2})", "4 servers"},
           {R"({"format": 1, "servers": 3, "sites": 2, "version": -1})", "'version'"},
           {head + R"("nodes": []})", "'nodes'"},
           {head + R"("nodes": {}, "since": [1]})", "'since'"},
           {head + R"("nodes": {}, "since": {"site-0": 5}})", "after this version"},
           {head + R"("nodes": {"server-3": "out"}})", "0 to 2"},
           {head + R"("nodes": {"switch": "out"}})", "not server-N, site-N or upper-N"},
           {head + R"("nodes": {"site-0": 1}})", "must be in, draining"}}) {
    EXPECT_THAT([&] { PoolMap(settings, bad.first); }, ThrowsMessage<InputError>(HasSubstr(bad.second)));
  }
}

// Reading a configuration opens no connection.
TEST(EtcdConfig, ABadOneNamesItsFault) {
  const TempDir folder;
  folder.write("secret", "word\n");
  EXPECT_THAT(read_etcd_config(folder.write("a", "endpoints: https://etcd.invalid:2379/")).endpoints,
              testing::ElementsAre("https://etcd.invalid:2379"));
  for (const auto& bad : std::vector<std::pair<std::string, std::string>>{
           {"", "expected keys"},
           {"endpoints: []", "give 1 to"},
           {"endpoints: {a: b}", "characters of text"},
           {"endpoints: [etcd.invalid:2379]", "looks like"},
           {"endpoints: [http://etcd.invalid:1]\nca_file: none", "a:2: cannot read"},
           {"endpoints: [http://etcd.invalid:1]\ncert_file: secret", "both cert_file and key_file"},
           {"endpoints: [http://etcd.invalid:1]\nuser: me", "password_file"},
           {"endpoints: [http://etcd.invalid:1]\nuser: me\npassword_file: secret", "only over https"},
           {"password: word", "unknown key"}}) {
    EXPECT_THAT([&] { read_etcd_config(folder.write("a", bad.first)); },
                ThrowsMessage<InputError>(HasSubstr(bad.second)));
  }
}

}  // namespace
}  // namespace ranpool::membership
