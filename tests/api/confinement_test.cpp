// O8515: a DU that shares a server's host may write the store, however it came to that host.
#include "api/du/confinement.h"

#include <gtest/gtest.h>

#include "daemon/folder.h"
#include "daemon/joined.h"
#include "membership/pool_map.h"
#include "support/temp_dir.h"

namespace ranpool::du {
namespace {

/// Whether the second DU may start from a folder that it can write, once it has joined on that host.
bool may_start_on(const std::string& host) {
  const TempDir folder;
  protocol::Settings settings{.sites = 2, .servers = 2, .phy = {}};
  settings.uppers = 2;
  settings.dus = true;
  live::AddressBook book;
  book.nodes = {{NodeId::server(0), live::resolve("192.0.2.1:21000")},
                {NodeId::server(1), live::resolve("192.0.2.2:21000")},
                {NodeId::site(0), live::resolve("192.0.2.1:21001")},
                {NodeId::upper(0), live::resolve("192.0.2.1:21002")}};
  live::write_address_book(folder.path() / daemon::kAddressBookFile, book);
  book.spares = {NodeId::site(1), NodeId::upper(1)};
  membership::PoolMap pool_map(settings);
  pool_map.leave_out(book.spares);
  pool_map.join(NodeId::upper(1), live::resolve(host + ":21004"), book);
  daemon::save_joined(folder.path(), NodeId::server(0), pool_map);
  try {
    const Confinement checked(folder.path(), settings, 1);
    return true;
  } catch (const Confinement::CanWrite&) {
    return false;
  }
}

TEST(Confinement, CountsTheHostThatADuHasJoinedOn) {
  EXPECT_TRUE(may_start_on("192.0.2.2"));
  EXPECT_FALSE(may_start_on("192.0.2.3"));
}

}  // namespace
}  // namespace ranpool::du
