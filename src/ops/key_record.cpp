#include "ops/key_record.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace ranpool::ops {
namespace {

// Far more changes than anyone makes, and far from an overflow.
constexpr std::int64_t kHighestNumber = std::int64_t{1} << 62;

template <typename T>
void raise(T& value, const T& least) {
  value = std::max(value, least);
}

}  // namespace

bool KeyRecord::is_past(const std::string& name, const KeyFile& master) const {
  std::set<std::string> past(master.earlier.begin(), master.earlier.end());
  const std::string oldest = name_of_key(master.keys().front(), epoch_);
  for (bool has_grown = true; has_grown;) {
    has_grown = false;
    for (const auto& [new_key, old_key] : rotated_) {
      if (new_key == oldest || past.contains(new_key)) has_grown |= past.insert(old_key).second;
    }
  }
  return past.contains(name);
}

std::vector<node::Key> KeyRecord::allowed_keys(const KeyFile& master) const {
  std::vector<node::Key> keys = master.keys();
  const auto name_of = [&](const node::Key& key) { return name_of_key(key, epoch_); };
  if (const auto named = masters_.find(epoch_);
      named != masters_.end() && !is_past(named->second.name, master))
    keys.erase(keys.begin(), std::ranges::find(keys, named->second.name, name_of));
  std::erase_if(keys, [&](const node::Key& key) { return retired_.contains(name_of(key)); });
  return keys;
}

// With the file's version, a later key also prevails over an old one that was entered in an emptied store.
void KeyRecord::name(const node::Key& key, std::int64_t least_number) {
  Master& named = masters_[epoch_];
  if (const std::string name = name_of_key(key, epoch_); name != named.name)
    named = {std::max(named.number + 1, least_number), name};
}

void KeyRecord::enter(const KeyFile& master) {
  for (const node::Key& key : master.keys()) {
    if (retired_.contains(name_of_key(key, epoch_))) continue;
    name(key, master.version);
    break;
  }
  follow(master);
}

void KeyRecord::follow(const KeyFile& master) {
  const std::vector<node::Key> keys = allowed_keys(master);
  for (const node::Key& key : keys) {
    for (const auto& [site, times] : master.revoked) raise(revoked_[name_of_key(key, epoch_)][site], times);
  }
  if (names_master() && !keys.empty()) name(keys.front(), master.version);
}

void KeyRecord::merge(const std::string& text) {
  std::istringstream in(text);
  for (std::string word, name; in >> word >> name && is_name_of_key(name);) {
    if (std::int64_t epoch = 0, number = 0;
        word == "master" && in >> epoch >> number && number < kHighestNumber)
      raise(masters_[epoch], {number, name});
    if (int site = 0, times = 0; word == "revoked" && in >> site >> times) raise(revoked_[name][site], times);
    if (word == "retired") retired_.insert(name);
    if (std::string next; word == "rotated" && in >> next) rotated_.emplace(next, name);
  }
}

std::string KeyRecord::text() const {
  std::string text;
  for (const auto& [epoch, master] : masters_)
    text += fmt::format("master {} {} {}\n", master.name, epoch, master.number);
  for (const auto& [name, sites] : revoked_) {
    for (const auto& [site, times] : sites) text += fmt::format("revoked {} {} {}\n", name, site, times);
  }
  for (const std::string& name : retired_) text += fmt::format("retired {}\n", name);
  for (const auto& [new_key, old_key] : rotated_) text += fmt::format("rotated {} {}\n", old_key, new_key);
  return text;
}

std::optional<KeyFile> KeyRecord::allowed_of(KeyFile master) const {
  const std::vector<node::Key> keys = allowed_keys(master);
  if (keys.empty()) return std::nullopt;
  for (const node::Key& key : master.keys()) {
    const auto found = revoked_.find(name_of_key(key, epoch_));
    if (found == revoked_.end()) continue;
    for (const auto& [site, times] : found->second) raise(master.revoked[site], times);
  }
  if (keys.size() == 1) {
    master.key = keys.front();
    master.next = master.previous = std::nullopt;
  }
  return master;
}

}  // namespace ranpool::ops
