#include "ops/key_record.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace ranpool::ops {
namespace {

// Far more changes than anyone makes, and far from an overflow.
constexpr std::int64_t kHighestNumber = std::int64_t{1} << 62;
constexpr int kMostTimes = 1'000'000'000;

template <typename T>
void raise(T& value, const T& least) {
  value = std::max(value, least);
}

std::string new_entry() { return name_of_key(node::random_key(), 0); }

std::optional<KeyFile> with_only(KeyFile file, const std::vector<node::Key>& keys) {
  if (keys.empty()) return std::nullopt;
  if (keys.size() == 1) {
    file.key = keys.front();
    file.next = file.previous = std::nullopt;
  }
  return file;
}

}  // namespace

bool KeyRecord::is_past(const Master& named, const KeyFile& master) const {
  std::set<std::string> past(master.earlier.begin(), master.earlier.end());
  // Or the file was rotated before the entry, which has overruled it.
  if (!named.entry.empty() && !past.contains(named.entry)) return false;
  const std::string oldest = name_of_key(master.keys().front(), epoch_);
  for (bool has_grown = true; has_grown;) {
    has_grown = false;
    for (const auto& [new_key, old_key] : rotated_) {
      if (new_key == oldest || past.contains(new_key)) has_grown |= past.insert(old_key).second;
    }
  }
  return past.contains(named.name);
}

// A command that could not know that a key was retired has still entered it.
bool KeyRecord::is_retired(const std::string& name) const {
  return retired_.contains(name) && (entry().empty() || masters_.at(epoch_).name != name);
}

std::vector<node::Key> KeyRecord::allowed_keys(const KeyFile& master) const {
  std::vector<node::Key> keys = master.keys();
  const auto name_of = [&](const node::Key& key) { return name_of_key(key, epoch_); };
  if (const auto named = masters_.find(epoch_); named != masters_.end() && !is_past(named->second, master))
    keys.erase(keys.begin(), std::ranges::find(keys, named->second.name, name_of));
  std::erase_if(keys, [&](const node::Key& key) { return is_retired(name_of(key)); });
  return keys;
}

// With the file's version, a later key also prevails over an old one that was proposed to an emptied store.
void KeyRecord::name(const node::Key& key, std::int64_t least_number) {
  Master& named = masters_[epoch_];
  if (const std::string name = name_of_key(key, epoch_); name != named.name)
    named = {std::max(named.number + 1, least_number), name, named.entry};
}

bool KeyRecord::name_oldest(const KeyFile& master) {
  const std::vector<node::Key> keys = master.keys();
  const auto oldest =
      std::ranges::find_if(keys, [&](const node::Key& key) { return !is_retired(name_of_key(key, epoch_)); });
  if (oldest != keys.end()) name(*oldest, master.version);
  return oldest != keys.end();
}

void KeyRecord::propose(const KeyFile& master) {
  if (!names_master()) name_oldest(master);
  follow(master);
}

void KeyRecord::enter(const KeyFile& master) {
  if (!name_oldest(master)) return;
  if (const std::string old = std::exchange(masters_.at(epoch_).entry, new_entry()); !old.empty())
    replaced_.insert(old);
  follow(master);
}

void KeyRecord::enter_revocation(int site, int times) { revocations_[new_entry()] = {site, times}; }

void KeyRecord::follow(const KeyFile& master) {
  const std::vector<node::Key> keys = allowed_keys(master);
  for (const node::Key& key : keys) {
    for (const auto& [site, times] : master.revoked) raise(revoked_[name_of_key(key, epoch_)][site], times);
  }
  if (!names_master() || keys.empty()) return;
  const std::string old = masters_.at(epoch_).name;
  name(keys.front(), master.version);
  if (masters_.at(epoch_).name != old) retired_.insert(old);
}

void KeyRecord::list_sites(const KeyFile& master, int sites) {
  const std::optional<KeyFile> allowed = allowed_of(master);
  if (!names_master() || !allowed) return;
  origins_.add(*allowed, sites, epoch_);
  origins_.keep_up_to(masters_.at(epoch_).name);
}

void KeyRecord::take(Master& own, const Master& other, const std::set<std::string>& its_replaced, From from) {
  if (own.entry == other.entry) return raise(own, other);
  if (other.entry.empty()) return;
  if (!own.entry.empty()) {
    const bool is_own_replaced = its_replaced.contains(own.entry);
    // Where the two do not say which is the later, the store does.
    if (is_own_replaced == replaced_.contains(other.entry) ? from != From::kStore : !is_own_replaced) return;
    replaced_.insert(own.entry);
  }
  own = other;
}

// A revocation that is new to this copy, in a store that lacks one of this copy's, was given without knowing
// that one. Its count may then be no higher, and it is meant for the key that is in use.
void KeyRecord::obey(const Revocations& stored) {
  for (const auto& [entry, given] : stored) {
    if (revocations_.contains(entry)) continue;
    for (const auto& [own_entry, own] : revocations_) {
      const auto [site, times] = own;
      if (site != given.first || times < given.second || stored.contains(own_entry)) continue;
      for (auto& [name, sites] : revoked_) {
        if (sites.contains(site)) raise(sites[site], times + 1);
      }
    }
  }
}

void KeyRecord::merge(const std::string& text, From from) {
  std::vector<std::pair<std::int64_t, Master>> masters;
  std::set<std::string> replaced;
  Revocations revocations;
  std::istringstream in(text);
  for (std::string word, name; in >> word >> name && is_name_of_key(name);) {
    std::int64_t epoch = 0;
    if (Master master{.name = name};
        (word == "master" || word == "entered") && in >> epoch >> master.number &&
        master.number < kHighestNumber &&
        (word == "master" || (in >> master.entry && is_name_of_key(master.entry))))
      masters.emplace_back(epoch, master);
    if (word == "replaced") replaced.insert(name);
    if (int site = 0, times = 0;
        word == "revoked" && in >> site >> times && site >= 0 && times > 0 && times <= kMostTimes)
      raise(revoked_[name][site], times);
    if (int site = 0, times = 0; word == "revocation" && in >> site >> times && times < kMostTimes)
      revocations[name] = {site, times};
    if (word == "retired") retired_.insert(name);
    if (std::string next; word == "rotated" && in >> next) rotated_.emplace(next, name);
    if (KeyOrigins of_another_pool; word == "sites" && in >> epoch)
      (epoch == epoch_ ? origins_ : of_another_pool).read(name, in);
  }
  for (const auto& [epoch, master] : masters) take(masters_[epoch], master, replaced, from);
  replaced_.merge(replaced);
  for (const auto& [epoch, master] : masters_) replaced_.erase(master.entry);
  if (from == From::kStore) obey(revocations);
  revocations_.merge(revocations);
  if (names_master()) origins_.keep_up_to(masters_.at(epoch_).name);
}

// 0.8.0 reads as far as the first kind of line that it does not know, so its own kinds come first.
std::string KeyRecord::text() const {
  std::string text;
  for (const auto& [epoch, master] : masters_)
    text += fmt::format("master {} {} {}\n", master.name, epoch, master.number);
  for (const auto& [name, sites] : revoked_) {
    for (const auto& [site, times] : sites) text += fmt::format("revoked {} {} {}\n", name, site, times);
  }
  for (const std::string& name : retired_) text += fmt::format("retired {}\n", name);
  for (const auto& [new_key, old_key] : rotated_) text += fmt::format("rotated {} {}\n", old_key, new_key);
  for (const std::string& entry : replaced_) text += fmt::format("replaced {}\n", entry);
  for (const auto& [epoch, master] : masters_) {
    if (!master.entry.empty())
      text += fmt::format("entered {} {} {} {}\n", master.name, epoch, master.number, master.entry);
  }
  for (const auto& [entry, given] : revocations_)
    text += fmt::format("revocation {} {} {}\n", entry, given.first, given.second);
  return text + origins_.text(epoch_);
}

std::optional<KeyFile> KeyRecord::allowed_of(KeyFile master) const {
  // With the earlier ones, since a revocation may have been given from an old copy of the keys.
  std::vector<std::string> names = master.earlier;
  for (const node::Key& key : master.keys()) names.push_back(name_of_key(key, epoch_));
  for (const std::string& name : names) {
    const auto found = revoked_.find(name);
    if (found == revoked_.end()) continue;
    for (const auto& [site, times] : found->second) raise(master.revoked[site], times);
  }
  return with_only(master, allowed_keys(master));
}

// A key of no known master is allowed, since the record may have missed a step.
std::optional<KeyFile> KeyRecord::allowed_of_site(const KeyFile& site) const {
  std::vector<node::Key> keys = site.keys();
  keys.erase(keys.begin(), std::ranges::find_if(keys, [&](const node::Key& key) {
               const std::string origin = origins_.of(name_of_key(key, epoch_));
               return origin.empty() || !names_master() || origin == masters_.at(epoch_).name;
             }));
  return with_only(site, keys);
}

}  // namespace ranpool::ops
