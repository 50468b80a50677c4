#include "node/held_keys.h"

namespace ranpool::node {

HeldKeys::HeldKeys(const Keyring& used) : shared_(std::make_shared<Shared>()) { replace(used); }

void HeldKeys::replace(const Keyring& used, const Keyring& also_accepted, const std::set<int>& void_sites) {
  const auto kept = [this](const Key& key) { return &*shared_->keys.insert(key).first; };
  Table table;
  if (used.pool) table.pool = {kept(*used.pool), also_accepted.pool ? kept(*also_accepted.pool) : nullptr};
  table.has_dus = used.has_dus;
  table.site_count = used.sites.size();
  // The count goes on through a time with no key.
  for (const Pair& was : shared_->tables.empty() ? std::vector<Pair>() : this->table().sites)
    table.sites.push_back({.keying = static_cast<std::uint16_t>(was.keying + 1)});
  if (!used.sites.empty())
    table.sites.resize(std::max<std::size_t>(table.sites.size(), used.sites.rbegin()->first + 1));
  for (const auto& [site, key] : used.sites) {
    const auto other = also_accepted.sites.find(site);
    const Pair was = shared_->tables.empty() ? Pair{} : of_site(site);
    Pair& now = table.sites[site];
    now = {kept(key), other != also_accepted.sites.end() ? kept(other->second) : nullptr, was.keying,
           void_sites.contains(site)};
    const bool overlaps =
        now.used == was.used || now.used == was.also_accepted || now.also_accepted == was.used;
    if (was.used != nullptr && !overlaps) ++now.keying;
  }
  shared_->newest.store(&shared_->tables.emplace_back(std::move(table)), std::memory_order_release);
}

}  // namespace ranpool::node
