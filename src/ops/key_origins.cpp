#include "ops/key_origins.h"

#include <fmt/format.h>

#include <algorithm>

namespace ranpool::ops {
namespace {

constexpr std::size_t kMostMasters = 3;
// Far more changes than anyone makes, and far from an overflow.
constexpr int kHighestRank = 1'000'000'000;

}  // namespace

void KeyOrigins::add(const KeyFile& master, int sites, std::int64_t epoch) {
  const KeyFile oldest{.key = master.keys().front(), .revoked = master.revoked};
  List& list = lists_[name_of_key(oldest.key, epoch)];
  for (int site = 0; site < sites; ++site)
    list.site_keys.insert(name_of_key(oldest.of_site(site).key, epoch));
}

void KeyOrigins::read(const std::string& master, std::istream& in) {
  int rank = 0;
  std::string names;
  if (!(in >> rank >> names) || rank > kHighestRank) return;
  List& list = lists_[master];
  list.rank = std::max(list.rank, rank);
  for (std::size_t at = 0; at + kDigitsOfAName <= names.size(); at += kDigitsOfAName)
    list.site_keys.insert(list.site_keys.end(), names.substr(at, kDigitsOfAName));
}

void KeyOrigins::keep_up_to(const std::string& master) {
  if (const auto last = lists_.find(master); last != lists_.end()) {
    for (const auto& [name, list] : lists_) {
      if (name != master) last->second.rank = std::max(last->second.rank, list.rank + 1);
    }
  }
  while (lists_.size() > kMostMasters)
    lists_.erase(std::ranges::min_element(lists_, {}, [](const auto& entry) { return entry.second.rank; }));
}

std::string KeyOrigins::text(std::int64_t epoch) const {
  std::string text;
  for (const auto& [master, list] : lists_) {
    if (!list.site_keys.empty())
      text += fmt::format("sites {} {} {} {}\n", master, epoch, list.rank, fmt::join(list.site_keys, ""));
  }
  return text;
}

std::string KeyOrigins::of(const std::string& site_key) const {
  for (const auto& [master, list] : lists_) {
    if (list.site_keys.contains(site_key)) return master;
  }
  return "";
}

}  // namespace ranpool::ops
