#include "ops/key_withdrawals.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <vector>

namespace ranpool::ops {
namespace {

std::vector<node::Key> keys_of(const KeyFile& file) {
  std::vector<node::Key> keys = {file.key};
  if (const auto other = file.also_accepted()) keys.push_back(*other);
  return keys;
}

void raise(int& times, int least) { times = std::max(times, least); }

}  // namespace

std::string KeyWithdrawals::name_of(const node::Key& key) const {
  return node::to_hex(node::derive_key(key, fmt::format("name in epoch {}", epoch_))).substr(0, 16);
}

void KeyWithdrawals::note(const KeyFile& master) {
  const std::vector<node::Key> keys = keys_of(master);
  for (const node::Key& key : keys) {
    for (const auto& [site, times] : master.revoked) raise(revoked_[name_of(key)][site], times);
  }
  if (master.next) rotations_.emplace(name_of(master.key), name_of(*master.next));
  if (master.previous) rotations_.emplace(name_of(*master.previous), name_of(master.key));
  // No rotation begins before the last one is over.
  established_.insert(name_of(master.previous.value_or(master.key)));
  retire_predecessors();
}

// Only the end of a rotation retires a key. Another folder's file, which was copied by mistake, does not.
void KeyWithdrawals::retire_predecessors() {
  for (bool has_grown = true; has_grown;) {
    has_grown = false;
    for (const auto& [old_key, new_key] : rotations_) {
      if (established_.contains(new_key) || retired_.contains(new_key))
        has_grown |= retired_.insert(old_key).second;
    }
  }
}

void KeyWithdrawals::merge(const std::string& text) {
  std::istringstream in(text);
  for (std::string word, name; in >> word >> name;) {
    if (word == "retired") retired_.insert(name);
    if (int site = 0, times = 0; word == "revoked" && in >> site >> times) raise(revoked_[name][site], times);
    if (std::string next; word == "rotated" && in >> next) rotations_.emplace(name, next);
  }
  retire_predecessors();
}

std::string KeyWithdrawals::text() const {
  std::string text;
  for (const auto& [name, sites] : revoked_) {
    for (const auto& [site, times] : sites) text += fmt::format("revoked {} {} {}\n", name, site, times);
  }
  for (const std::string& name : retired_) text += fmt::format("retired {}\n", name);
  for (const auto& [old_key, new_key] : rotations_) {
    if (!retired_.contains(old_key)) text += fmt::format("rotated {} {}\n", old_key, new_key);
  }
  return text;
}

std::optional<KeyFile> KeyWithdrawals::without_them(KeyFile master) const {
  std::vector<node::Key> keys = keys_of(master);
  for (const node::Key& key : keys) {
    const auto found = revoked_.find(name_of(key));
    if (found == revoked_.end()) continue;
    for (const auto& [site, times] : found->second) raise(master.revoked[site], times);
  }
  if (std::erase_if(keys, [&](const node::Key& key) { return retired_.contains(name_of(key)); }) == 0)
    return master;
  if (keys.empty()) return std::nullopt;
  return KeyFile{.key = keys.front(), .revoked = master.revoked, .version = master.version};
}

}  // namespace ranpool::ops
