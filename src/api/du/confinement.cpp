#include "api/du/confinement.h"

#include "base/error.h"
#include "daemon/folder.h"
#include "membership/map_store.h"

namespace ranpool::du {
namespace {

bool is_beside_a_server(const live::AddressBook& book, int site) {
  const auto own = book.nodes.find(NodeId::upper(site));
  return std::ranges::any_of(book.nodes, [&](const auto& other) {
    return other.first.kind() == NodeKind::kServer &&
           (other.second.is_loopback() || (own != book.nodes.end() && other.second.host == own->second.host));
  });
}

// By a swap that must lose, so nothing is written. A store that is away is not found out.
bool can_write(membership::MapStore& store) try {
  store.replace({.text = "no map", .written = INT64_MAX}, "", {});
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

void require_confined(const std::filesystem::path& folder, const protocol::Settings& settings, int site) {
  if (is_beside_a_server(live::read_address_book(folder / daemon::kAddressBookFile), site)) return;
  if (!settings.dus) {
    throw InputError(
        "this DU would need the master key, with which its host could speak for any node. Set pool.dus: "
        "true, "
        "and give the host only its site's key");
  }
  if (const auto store = membership::open_store(folder); can_write(*store)) {
    throw InputError("this DU's host can write " + store->name() +
                     ", and so remove any node. Keep the map in etcd, and give the DU a user that may only "
                     "read it");
  }
}

}  // namespace ranpool::du
