#include <poll.h>

#include <fstream>
#include <future>

#include "membership/store_fixture.h"
#include "support/open_bug.h"

namespace ranpool::membership {
namespace {

using node::Counter;
using test::eventually;
using testing::HasSubstr;
using testing::ThrowsMessage;

bool can_read(MapStore& store) try { return store.read({}).seen > 0; } catch (const std::runtime_error&) {
  return false;
}

TEST(FileStore, OpensAMapThatNamesItsInode) {
  const TempDir folder;
  std::ofstream(folder.path() / kMapFile) << R"({
  "inode": "12 34", "format": 2, "version": 7, "servers": 2, "sites": 1, "nodes": {"server-1": "out"}})";
  const protocol::Settings settings;
  const auto store = open_store(folder.path());
  EXPECT_EQ(pool_map_of(*store, store->read({}), settings).members(),
            (node::Members{7, {{kServer, {true, 7}}}}));
}

TEST(FileStore, AWriterThatWasPausedBeforeItsRenameUndoesNothing) {
  const TempDir folder;
  const auto draft = folder.path() / (std::string(kMapFile) + ".draft-0123456789abcdef");
  std::ofstream(draft) << "the paused writer's";
  const auto store = open_store(folder.path());
  ASSERT_TRUE(store->replace({}, "later", {}));
  std::error_code failure;
  std::filesystem::rename(draft, folder.path() / kMapFile, failure);
  EXPECT_EQ(store->read({}).text, "later");
}

TEST_P(StoreTest, AWriteOverAnOlderVersionIsRefused) {
  const auto store = open_store(folder.path());
  for (const char* text : {"a", "bc", "def"}) {
    const MapStore::Stored before = store->read({});
    EXPECT_TRUE(store->replace(before, text, {}));
    EXPECT_FALSE(store->replace(before, "late", {}));
    EXPECT_EQ(store->read({}).text, text);
  }
}

TEST_P(StoreTest, RacingWritersLoseNoChange) {
  constexpr int kWriters = 4;
  constexpr int kChanges = 24;
  std::vector<std::future<void>> writers(kWriters);
  for (int first = 0; first < kWriters; ++first) {
    writers[first] = std::async(std::launch::async, [this, first] {
      for (int site = first; site < kChanges; site += kWriters) set(NodeId::site(site), State::kOut);
    });
  }
  for (auto& writer : writers) writer.get();
  const PoolMap pool_map = stored();
  EXPECT_EQ(pool_map.version(), kChanges);
  for (int site = 0; site < kChanges; ++site) EXPECT_EQ(pool_map.state(NodeId::site(site)), State::kOut);
}

TEST_P(StoreTest, ANodeGetsItsOrdersAndItsAnswerGetsBack) {
  set(kServer, State::kDraining);
  const FollowerThread follower = follow();
  EXPECT_TRUE(duty.is_leaving());
  const node::Duty::Order called_off = duty.order();
  ASSERT_TRUE(shows(Counter::map_version, set(kServer, State::kIn).version()));
  EXPECT_FALSE(duty.is_leaving());

  duty.report_left(called_off);
  set(kServer, State::kDraining);
  ASSERT_TRUE(shows(Counter::map_version, set(NodeId::site(0), State::kOut).version()));
  EXPECT_EQ(stored().state(kServer), State::kDraining);
  duty.report_left(duty.order());
  EXPECT_TRUE(eventually([&] { return stored().state(kServer) == State::kDrained; }));
  EXPECT_EQ(warnings, 0);
}

TEST_P(StoreTest, ADamagedMapLeavesTheLastOrdersStanding) {
  const std::string good = set(kServer, State::kOut).json();
  const FollowerThread follower = follow();
  const auto store = open_store(folder.path());
  ASSERT_TRUE(store->replace(store->read({}), good.substr(0, 30), {}));
  ASSERT_TRUE(shows(Counter::map_unreachable, 1));
  EXPECT_TRUE(duty.is_leaving());
  ASSERT_TRUE(store->replace(store->read({}), good, {}));
  EXPECT_TRUE(shows(Counter::map_unreachable, 0));
  EXPECT_EQ(warnings, 1);
}

TEST_P(StoreTest, AStoreThatHasGoneBackIsNotObeyedUntilItIsAdvanced) {
  const std::string old = set(kServer, State::kOut).json();
  const PoolMap newest = set(kServer, State::kIn);
  const FollowerThread follower = follow();
  const auto store = open_store(folder.path());
  ASSERT_TRUE(store->replace(store->read({}), old, {}));
  ASSERT_TRUE(shows(Counter::map_unreachable, 1));
  EXPECT_FALSE(duty.is_leaving());
  EXPECT_EQ(known_map.members(), newest.members());
  update(*store, settings, [&](PoolMap& pool_map) { pool_map.advance_to(newest.version()); });
  ASSERT_TRUE(shows(Counter::map_unreachable, 0));
  EXPECT_EQ(known_map.members(), (node::Members{3, {{kServer, {true, 3, false, 3}}}}));
  EXPECT_EQ(warnings, 1);
}

TEST_P(StoreTest, AdvancingHasADrainedNodeSaySoAgain) {
  PoolMap pool_map = set(kServer, State::kDrained);
  pool_map.advance_to(7);
  EXPECT_EQ(pool_map.state(kServer), State::kDraining);
}

TEST_P(StoreTest, OnlyTheLastVersionBeforeAnAdvanceVouchesForADrain) {
  PoolMap pool_map = set(kServer, State::kDrained);
  pool_map.advance_to(7);
  pool_map = PoolMap(settings, pool_map.json());
  const node::Members::Term drained{.is_drained = true, .called = 4, .drained = {9, {{0, 5}}}};
  EXPECT_FALSE(pool_map.restore_drained({6, {{kServer, drained}}}));
  EXPECT_FALSE(pool_map.restore_drained({7, {{kServer, {.called = 4}}}}));

  PoolMap called_back = pool_map;
  called_back.set(kServer, State::kIn);
  called_back.set(kServer, State::kDraining);
  EXPECT_FALSE(called_back.restore_drained({7, {{kServer, drained}}}));

  EXPECT_TRUE(pool_map.restore_drained({7, {{kServer, drained}}}));
  EXPECT_EQ(pool_map.members().of(kServer), drained);
}

TEST_P(StoreTest, AdvancingAddsNobodyAnew) {
  set(kServer, State::kOut);
  PoolMap pool_map = set(kServer, State::kIn);
  pool_map.advance_to(7);
  EXPECT_EQ(pool_map.members(), (node::Members{8, {{kServer, {false, 2, false, 2}}}}));
}

TEST_P(StoreTest, AnUpperNodeWritesThatItsSiteHasDrained) {
  const NodeId site = NodeId::site(0);
  set(site, State::kDraining);
  const FollowerThread follower(
      settings, open_stores(folder.path(), settings),
      {{{NodeId::upper(0), &counters}}, &known_map, [this](NodeId /*node*/) -> node::Duty& { return duty; }},
      Millis(60'000));
  EXPECT_EQ(stored().state(site), State::kDraining);
  duty.report_left(duty.order());
  EXPECT_TRUE(eventually([&] { return stored().state(site) == State::kDrained; }));
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreTest, testing::Values("file", "etcd", "secure_etcd"));

class EtcdTest : public StoreTest {};

TEST_P(EtcdTest, AWatchEndsAtAChangeAndNotBefore) {
  const auto store = open_store(folder.path());
  auto waiting = std::async(std::launch::async,
                            [&, known = store->read({})] { store->wait(known, Millis(60'000), {}); });
  EXPECT_EQ(waiting.wait_for(Millis(300)), std::future_status::timeout);
  set(kServer, State::kOut);
  EXPECT_EQ(waiting.wait_for(Millis(20'000)), std::future_status::ready);
}

TEST_P(EtcdTest, AFollowerOutlastsACrashOfEtcd) {
  set(kServer, State::kOut);
  const FollowerThread follower = follow();
  etcd->kill();
  ASSERT_TRUE(shows(Counter::map_unreachable, 1));
  EXPECT_TRUE(duty.is_leaving());
  etcd->start();
  EXPECT_TRUE(shows(Counter::map_version, set(kServer, State::kIn).version()));
  EXPECT_FALSE(duty.is_leaving());
  EXPECT_EQ(warnings, 1);
}

TEST_P(EtcdTest, AHungMemberDoesNotHoldUpAStart) {
  set(kServer, State::kOut);
  etcd->signal(SIGSTOP);
  const FollowerThread follower = follow(FollowerThread::kFirstWait);
  EXPECT_EQ(warnings, 0) << "it waited for its request to time out";
  etcd->signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return duty.is_leaving(); }));
}

TEST_P(EtcdTest, ADeadEndpointIsPassedOver) {
  const Port dead;
  EtcdConfig config = etcd->config();
  config.endpoints.insert(config.endpoints.begin(), dead.url());
  set(kServer, State::kOut);
  EXPECT_TRUE(EtcdStore(config).read({}).text);
}

INSTANTIATE_TEST_SUITE_P(Stores, EtcdTest, testing::Values("etcd", "secure_etcd"));

TEST(Etcd, AChangeThatIsSentAgainIsNotTakenForALostRace) {
  const EtcdServer etcd;
  EtcdStore store(etcd.config());
  const MapStore::Stored before = store.read({});
  ASSERT_TRUE(store.replace(before, "ours", {}));
  const std::int64_t written = store.read({}).written;
  EXPECT_TRUE(store.replace(before, "ours", {}));
  EXPECT_FALSE(store.replace(before, "theirs", {}));
  EXPECT_EQ(store.read({}).written, written);
  ASSERT_TRUE(store.replace(store.read({}), "later", {}));
  EXPECT_TRUE(store.replace(before, "ours", {}));
  EXPECT_FALSE(store.replace(before, "later", {}));
}

TEST(Etcd, TheTurnsOfTheLargestPoolFitAfterABlackout) {
  const EtcdServer etcd;
  EtcdStore store(etcd.config());
  const auto fits = [&](int sites) {
    constexpr std::uint64_t kId = ~std::uint64_t{0};
    TurnBook book;
    for (int site = 0; site < sites; ++site) {
      book.turns[site] = {.number = 2, .value = kId, .unheard = {239}};
      book.turns[site].holder = {0, kId, 2};
      book.turns[site].warrant = 2;
      book.folders[NodeId::site(site)] = kId;
    }
    try {
      return store.replace(store.read({}), book.json({}), {});
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  EXPECT_TRUE(fits(5000));
  const test::OpenBug open("O8208");
  EXPECT_TRUE(fits(10'000));
}

TEST(Etcd, AWatchFromACompactedRevisionEndsAtOnce) {
  const EtcdServer etcd;
  EtcdStore store(etcd.config());
  const MapStore::Stored known = store.read({});
  for (const char* text : {"1", "2", "3"}) ASSERT_TRUE(store.replace(store.read({}), text, {}));
  etcd.compact(store.read({}).seen);
  auto waiting = std::async(std::launch::async, [&] { store.wait(known, Millis(60'000), {}); });
  ASSERT_EQ(waiting.wait_for(Millis(20'000)), std::future_status::ready);
  EXPECT_EQ(store.read({}).text, "3");
}

TEST(SecureEtcd, OnlyATokenThatHasExpiredCostsANewLogin) {
  EtcdServer etcd(true);
  EtcdConfig config = etcd.config();
  config.key = "another/map";
  config.endpoints.push_back(config.endpoints.front());
  EtcdStore forbidden(config);
  const int before = etcd.logins();
  for (int i = 0; i < 5; ++i) EXPECT_THROW(forbidden.read({}), std::runtime_error);
  EXPECT_EQ(etcd.logins(), before + 1);

  EtcdStore store(etcd.config());
  store.read({});
  etcd.set_password_again();
  EXPECT_GT(store.read({}).seen, 0);
}

TEST(SecureEtcd, AStallCostsNoLogin) {
  const EtcdServer etcd(true);
  EtcdStore store(etcd.config());
  store.read({});
  const int before = etcd.logins();
  etcd.signal(SIGSTOP);
  // The signal takes a moment.
  EXPECT_THROW(while (true) store.read({}), std::runtime_error);
  etcd.signal(SIGCONT);
  EXPECT_GT(store.read({}).seen, 0);
  EXPECT_EQ(etcd.logins(), before);
}

TEST(SecureEtcd, AProcessLogsInOnceForAllOfItsKeys) {
  const EtcdServer etcd(true);
  const TempDir folder;
  etcd.write_config(folder);
  const int before = etcd.logins();
  open_store(folder.path())->read({});
  open_turn_store(folder.path(), {})->read({});
  open_configuration_store(folder.path())->read({});
  EXPECT_EQ(etcd.logins(), before + 1);
}

TEST(SecureEtcd, ANewAuthorityIsRead) {
  EtcdServer etcd(true);
  EtcdStore store(etcd.config());
  store.read({});
  etcd.restart_with_new_certificate();
  EXPECT_TRUE(eventually([&] { return can_read(store); }));
}

TEST(Etcd, ALoginThatIsLateIsWaitedForAndNotSentAgainAndAgain) {
  const Port port;
  ASSERT_EQ(listen(port.descriptor(), 4), 0);
  auto swamped = std::async(std::launch::async, [&] {
    // It answers the login and the read, unless the client gives up within 4 s.
    for (int answered = 0; answered < 2;) {
      const live::Descriptor client(accept(port.descriptor(), nullptr, nullptr));
      if (client.number() < 0) return;
      for (char c = 0; c != '}' && read(client.number(), &c, 1) == 1;) continue;
      pollfd given_up{client.number(), POLLRDHUP, 0};
      if (answered == 0 && poll(&given_up, 1, 4000) != 0) continue;
      const std::string reply =
          "HTTP/1.0 200 OK\r\n\r\n"
          R"({"header": {"revision": "7"}, "token": "t"})";
      send(client.number(), reply.data(), reply.size(), MSG_NOSIGNAL);
      ++answered;
    }
  });
  EtcdStore store({.endpoints = {port.url()}, .user = "pool", .password = "word"});
  const bool at_first = can_read(store);
  EXPECT_TRUE(at_first || can_read(store));
  shutdown(port.descriptor(), SHUT_RDWR);
}

TEST(Etcd, AMemberThatHasGoneIsFoundOutOnceForAllKeys) {
  const EtcdServer etcd;
  const Port silent;
  ASSERT_EQ(listen(silent.descriptor(), 4), 0);
  const TempDir folder;
  folder.write(kEtcdFile, fmt::format("endpoints: [{}, {}]\n", silent.url(), etcd.config().endpoints[0]));
  const Stores stores = open_stores(folder.path(), {});
  stores.map->read({});
  const live::Descriptor first(accept(silent.descriptor(), nullptr, nullptr));
  stores.turns->read({});
  pollfd second{silent.descriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&second, 1, 0), 0);
}

TEST(Etcd, AReadWaitsForNoMemberThatHangsWhileAnotherComesBack) {
  const EtcdServer etcd;
  for (const bool hung_is_first : {true, false}) {
    const Port hung;
    ASSERT_EQ(listen(hung.descriptor(), 16), 0);
    EtcdConfig config = etcd.config();
    config.endpoints.insert(hung_is_first ? config.endpoints.begin() : config.endpoints.end(), hung.url());
    // As during an election.
    etcd.signal(SIGSTOP);
    EtcdStore store(config);
    auto read = std::async(std::launch::async, [&] { return can_read(store); });
    std::this_thread::sleep_for(Millis(600));
    etcd.signal(SIGCONT);
    EXPECT_EQ(read.wait_for(Millis(2000)), std::future_status::ready);
    EXPECT_TRUE(read.get());
  }
}

TEST(SecureEtcd, ATokenFromBeforeARestoreIsGivenUp) {
  EtcdServer etcd(true);
  // A token names the log's index at its login, and etcd answers none that lies ahead.
  for (int i = 0; i < 40; ++i) etcd.set_password_again();
  EtcdConfig config = etcd.config();
  EtcdStore alone(config);
  config.endpoints.push_back(config.endpoints.front());
  EtcdStore of_two(config);
  for (EtcdStore* store : {&alone, &of_two}) store->read({});
  etcd.start_afresh();
  ASSERT_TRUE(EtcdStore(config).replace({}, "restored", {}));
  for (EtcdStore* store : {&alone, &of_two}) EXPECT_EQ(store->read({}).text, "restored");
}

TEST(Etcd, ATokenIsGivenUpHoweverItIsRefused) {
  for (const std::string refusal : {"", "HTTP/1.0 200 OK\r\n\r\n", "HTTP/1.0 500 Oops\r\n\r\n{}",
                                    "HTTP/1.0 400 Bad\r\n\r\n{\"message\": 7}"}) {
    const Port port;
    ASSERT_EQ(listen(port.descriptor(), 4), 0);
    const auto good = [](const std::string& token) {
      return "HTTP/1.0 200 OK\r\n\r\n" +
             nlohmann::json{{"header", {{"revision", "7"}}}, {"token", token}}.dump();
    };
    auto requests = std::async(std::launch::async, [&] {
      std::string last;
      for (const std::string& reply : {good("first"), good(""), refusal, good("second"), good("")}) {
        const live::Descriptor client(accept(port.descriptor(), nullptr, nullptr));
        last.clear();
        for (char c = 0; c != '}' && read(client.number(), &c, 1) == 1;) last += c;
        send(client.number(), reply.data(), reply.size(), MSG_NOSIGNAL);
      }
      return last;
    });
    EtcdStore store({.endpoints = {port.url()}, .user = "pool", .password = "word"});
    for (int look = 0; look < 2; ++look) EXPECT_NO_THROW(store.read({})) << refusal;
    shutdown(port.descriptor(), SHUT_RDWR);
    EXPECT_THAT(requests.get(), HasSubstr("Authorization: second")) << refusal;
  }
}

TEST(Etcd, AUserWorksBeforeAndAfterAuthenticationIsTurnedOn) {
  EtcdServer etcd;
  EtcdStore store({.endpoints = etcd.config().endpoints, .user = "pool", .password = EtcdServer::kPassword});
  ASSERT_TRUE(store.replace(store.read({}), "early", {}));
  etcd.require_passwords();
  EXPECT_EQ(store.read({}).text, "early");
}

TEST(Etcd, AMissingGatewayIsNamed) {
  EtcdServer etcd;
  etcd.kill();
  etcd.start(false);
  EXPECT_THAT([&] { EtcdStore(etcd.config()).read({}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("enable-grpc-gateway: true")));
}

TEST(SecureEtcd, AWrongPasswordIsNotTriedAtEveryLook) {
  EtcdServer etcd(true);
  EtcdConfig config = etcd.config();
  config.password = "wrong";
  EtcdStore store(config);
  const auto refused = ThrowsMessage<std::runtime_error>(HasSubstr("authentication failed"));
  EXPECT_THAT([&] { store.read({}); }, refused);
  etcd.kill();
  EXPECT_THAT([&] { store.read({}); }, refused);
}

TEST(SecureEtcd, AWrongPasswordKeyOrCertificateIsRefused) {
  const EtcdServer etcd(true);
  const auto expect_refusal = [&](auto spoil, const char* cause) {
    EtcdConfig config = etcd.config();
    spoil(config);
    EXPECT_THAT([&] { EtcdStore(config).read({}); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  };
  expect_refusal([](EtcdConfig& config) { config.password = "wrong"; }, "authentication failed");
  expect_refusal([](EtcdConfig& config) { config.key = "another/map"; }, "permission denied");
  expect_refusal([&](EtcdConfig& config) { config.ca_file = etcd.make_certificate("other"); }, "certificate");
  expect_refusal([](EtcdConfig& config) { config.cert_file = config.key_file = ""; }, "cannot use etcd");
}

}  // namespace
}  // namespace ranpool::membership
