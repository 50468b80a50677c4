#include "api/du/confinement.h"

#include "daemon/folder.h"
#include "daemon/joined.h"
#include "membership/etcd_client.h"
#include "membership/map_store.h"

namespace ranpool::du {
namespace {

bool is_beside_a_server(const std::filesystem::path& folder, const protocol::Settings& settings, int site) {
  // Those that have joined through the map come first.
  std::map<NodeId, live::Address> nodes = daemon::saved_addresses(folder, settings);
  nodes.merge(live::read_address_book(folder / daemon::kAddressBookFile).nodes);
  const auto own = nodes.find(NodeId::upper(site));
  return std::ranges::any_of(nodes, [&](const auto& other) {
    return other.first.kind() == NodeKind::kServer &&
           (other.second.is_loopback() || (own != nodes.end() && other.second.host == own->second.host));
  });
}

// By a swap that must lose, so nothing is written. Throws while the store is away.
bool can_write(membership::MapStore& store, const std::stop_token& stop) {
  // A login that is refused says nothing of the user's rights.
  store.read(stop);
  try {
    store.replace({.text = "no map", .written = INT64_MAX}, "", stop);
    return true;
  } catch (const membership::EtcdDenial&) {
    return false;
  } catch (const std::system_error&) {
    // Of a folder.
    return false;
  }
}

}  // namespace

Confinement::Confinement(const std::filesystem::path& folder, const protocol::Settings& settings, int site) {
  if (is_beside_a_server(folder, settings, site)) return;
  if (!settings.dus) {
    throw InputError(
        "this DU would need the master key, with which its host could speak for any node. Set pool.dus: "
        "true, "
        "and give the host only its site's key");
  }
  unchecked_ = membership::open_store(folder);
  try {
    require({});
  } catch (const CanWrite&) {
    throw;
  } catch (const std::runtime_error&) {
    // After a power cut, a DU may well be back before etcd.
  }
}

void Confinement::require(const std::stop_token& stop) {
  if (unchecked_ && can_write(*unchecked_, stop)) {
    throw CanWrite("this DU's host can write " + unchecked_->name() +
                   ", and so remove any node. Keep the map in etcd, and give the DU a user that may only "
                   "read it");
  }
  unchecked_.reset();
}

}  // namespace ranpool::du
