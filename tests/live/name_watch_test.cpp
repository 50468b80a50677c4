#include "live/name_watch.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/error.h"

namespace ranpool::live {
namespace {

constexpr NodeId kPeer = NodeId::server(0);
constexpr Address kOld{0x0A00'0001, 4000};
constexpr Address kNew{0x0A00'0002, 4000};

class Names : public testing::Test {
 protected:
  struct NameServer {
    std::optional<Address> answer = kOld;
    int questions = 0;
  };
  static NameServer& name_server() {
    static NameServer server;
    return server;
  }
  static Address ask(const std::string& /*name*/) {
    ++name_server().questions;
    if (!name_server().answer) throw InputError("no such name");
    return *name_server().answer;
  }
  static AddressBook book() {
    AddressBook book;
    book.nodes = {{kPeer, kOld}, {NodeId::site(1), kOld}};
    book.names = {{kPeer, "pool-0:4000"}, {NodeId::site(1), "roof:4000"}};
    return book;
  }

  Names() { name_server() = {}; }

  /// The peer is heard in this life meanwhile, or with 0 not at all.
  void look(int times, Life life) {
    for (int time = 0; time < times; ++time) {
      if (life != 0) heard = {kPeer, life, heard.last_sent + 1};
      for (const auto& [node, address] : watch.look({&heard, 1})) found.push_back(address);
      while (watch.is_busy()) std::this_thread::yield();
    }
  }

  NameWatch watch{book(), NodeId::site(0), ask};
  Senders::Heard heard{kPeer};
  std::vector<Address> found;
};

TEST_F(Names, APeerThatIsStillHeardStaysWhereItIsUntilItRestarts) {
  look(200, 1);
  name_server() = {kNew};
  look(100, 1);
  EXPECT_EQ(name_server().questions, 0);
  EXPECT_TRUE(found.empty());
  look(2, 2);
  EXPECT_EQ(found, std::vector{kNew});
}

TEST_F(Names, ANameThatChangesAfterTheRestartIsFollowed) {
  look(200, 1);
  look(40, 2);
  name_server() = {kNew};
  look(15, 2);
  EXPECT_EQ(found, std::vector{kNew});
}

TEST_F(Names, ASilentPeerIsAskedForEverMoreSeldomAndKeepsItsAddressMeanwhile) {
  look(5, 1);
  name_server().answer.reset();
  look(150, 0);
  name_server() = {Address{.port = 4000}};
  look(5 * NameWatch::kLongestWait, 0);
  EXPECT_EQ(name_server().questions, 5);
  EXPECT_TRUE(found.empty());
  name_server() = {kNew};
  look(NameWatch::kLongestWait + 1, 0);
  EXPECT_EQ(found, std::vector{kNew});
}

}  // namespace
}  // namespace ranpool::live
