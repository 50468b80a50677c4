#include "membership/turn_keeper.h"

namespace ranpool::membership {
namespace {
// Each lost race means that another writer succeeded. The next look tries again.
constexpr int kTries = 8;
}  // namespace

void TurnKeeper::serve(node::Turns& turns, const std::optional<PoolMap>& map, const std::stop_token& stop) {
  for (int tries = 0; tries < kTries; ++tries) {
    const std::uint64_t asked = turns.asked();
    read(stop);
    turns.set_stored(book_.turns, asked);
    const node::Turns::Wishes wishes = turns.wishes();
    TurnBook book = book_;
    for (const auto& [site, swap] : wishes.swaps) {
      const auto found = book.turns.find(site);
      if ((found == book.turns.end() ? node::Turn{} : found->second) == swap.from) book.turns[site] = swap.to;
    }
    Folders folders;
    for (const auto& [site, folder] : wishes.folders) folders[NodeId::site(site)] = folder;
    const bool has_entered = !map || replace_folders(std::move(folders), *map, book, stop);
    if (!write(std::move(book), stop)) continue;
    turns.set_stored(book_.turns, asked);
    if (has_entered) return;
  }
}

bool TurnKeeper::enter(const Folders& folders, const PoolMap& map, const std::stop_token& stop) {
  read(stop);
  TurnBook book = book_;
  return replace_folders(folders, map, book, stop) && write(std::move(book), stop);
}

void TurnKeeper::read(const std::stop_token& stop) {
  MapStore::Stored stored = stores_.turns->read(stop);
  if (stored.text != stored_.text) book_ = turn_book_of(*stores_.turns, stored, *settings_);
  stored_ = std::move(stored);
}

bool TurnKeeper::write(TurnBook book, const std::stop_token& stop) {
  if (book == book_) return true;
  std::string text = book.json(*settings_);
  if (!stores_.turns->replace(stored_, text, stop)) return false;
  stored_.text = std::move(text);
  book_ = std::move(book);
  return true;
}

bool TurnKeeper::replace_folders(Folders folders, const PoolMap& map, TurnBook& book,
                                 const std::stop_token& stop) const {
  std::erase_if(folders, [&](const auto& entry) {
    const auto& [node, folder] = entry;
    return folder == 0 || map.is_retired(node, folder) ||
           book.folders.try_emplace(node, folder).first->second == folder;
  });
  if (folders.empty()) return true;
  // Read after the book, so it has retired whatever the book's folders replaced.
  const MapStore::Stored stored = stores_.map->read(stop);
  const PoolMap before = pool_map_of(*stores_.map, stored, *settings_);
  std::erase_if(folders, [&](const auto& entry) { return before.is_retired(entry.first, entry.second); });
  PoolMap after = before;
  for (const auto& [node, folder] : folders) after.retire(node, book.folders.at(node));
  if (after != before && !stores_.map->replace(stored, after.json(), stop)) return false;
  for (const auto& [node, folder] : folders) book.folders[node] = folder;
  return true;
}

}  // namespace ranpool::membership
