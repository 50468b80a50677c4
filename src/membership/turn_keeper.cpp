#include "membership/turn_keeper.h"

namespace ranpool::membership {
namespace {
// Each lost race means that another writer succeeded. The next look tries again.
constexpr int kTries = 8;
// A life counts the seconds of the pool's age, or more.
constexpr Life kLivesPerEntry = 3600;
constexpr Life kBurstOfEntries = 16;
}  // namespace

void TurnKeeper::serve(node::Turns& turns, const std::optional<PoolMap>& map, const std::stop_token& stop) {
  for (int tries = 0; tries < kTries; ++tries) {
    const std::uint64_t asked = turns.asked();
    read(stop);
    turns.set_stored(book_.turns, asked, book_.starts());
    const node::Turns::Wishes wishes = turns.wishes();
    TurnBook book = book_;
    for (const auto& [site, swap] : wishes.swaps) {
      if (book.turn_of(site) == swap.from) book.turns[site] = swap.to;
    }
    Folders folders;
    for (const auto& [site, folder] : wishes.folders) folders[NodeId::site(site)] = folder;
    const std::optional<PoolMap> after = map ? replace_folders(folders, *map, book, stop) : std::nullopt;
    used_.note(book_, book);
    if (!write(std::move(book), stop)) continue;
    turns.set_stored(book_.turns, asked, book_.starts());
    if (after) note_entered(folders, *after);
    if (after || !map) return;
  }
}

Petition TurnKeeper::petition_for(node::Turns& turns, const std::optional<PoolMap>& map,
                                  const std::stop_token& stop) {
  const std::uint64_t asked = turns.asked();
  read(stop);
  turns.set_stored(book_.turns, asked, book_.starts());
  const node::Turns::Wishes wishes = turns.wishes();
  Petition petition;
  TurnBook book = book_;
  for (const auto& [site, swap] : wishes.swaps) {
    if (book.turn_of(site) != swap.from) continue;
    // As the server will find it, with any adoption that this node has used.
    petition.from.turns[site] = turn_book_of(*stores_.turns, stored_, *settings_).turn_of(site);
    petition.to.turns[site] = book.turns[site] = swap.to;
  }
  used_.note(book_, book);
  for (const auto& [index, folder] : wishes.folders) {
    const NodeId site = NodeId::site(index);
    if (!map || folder == 0 || folder == book.folder_of(site) || map->is_retired(site, folder)) continue;
    petition.from.folders[site] = book.folder_of(site);
    petition.to.folders[site] = folder;
  }
  return petition;
}

void TurnKeeper::grant(const std::map<int, Petition>& petitions,
                       const std::function<bool(int site)>& is_allowed, const std::optional<PoolMap>& map,
                       const std::stop_token& stop) {
  std::set<int> allowed;
  for (int tries = 0; tries < kTries; ++tries) {
    read(stop);
    TurnBook book = book_;
    Folders folders;
    for (const auto& [index, asked] : petitions) {
      const NodeId site = NodeId::site(index);
      const bool swaps = asked.to.turns.contains(index) && book.turn_of(index) == asked.from.turn_of(index);
      const bool enters =
          asked.to.folders.contains(site) && book.folder_of(site) == asked.from.folder_of(site);
      if ((!swaps && !enters) || (!allowed.contains(index) && !is_allowed(index))) continue;
      allowed.insert(index);
      if (swaps) book.turns[index] = asked.to.turn_of(index);
      if (enters) folders[site] = asked.to.folder_of(site);
    }
    const std::optional<PoolMap> after = map ? replace_folders(folders, *map, book, stop) : std::nullopt;
    if (!write(std::move(book), stop)) continue;
    if (after) known_.learn(*after, book_);
    if (after || !map) return;
  }
}

bool TurnKeeper::enter(const Folders& folders, const PoolMap& map, const std::stop_token& stop) {
  read(stop);
  TurnBook book = book_;
  const std::optional<PoolMap> after = replace_folders(folders, map, book, stop);
  if (!after || !write(std::move(book), stop)) return false;
  note_entered(folders, *after);
  return true;
}

void TurnKeeper::enter_start(NodeId server, const node::OwnStart& own, const std::stop_token& stop) {
  const Life life = own.start.life;
  for (int tries = 0; tries < kTries; ++tries) {
    read(stop);
    TurnBook book = book_;
    TurnBook::Server& its = book.servers[server.index()];
    if (its.start.outranks(own.start)) return;
    if (its.start == own.start ||
        (!own.is_awaited && its.repaid_in > life + kBurstOfEntries * kLivesPerEntry))
      return;
    its.start = own.start;
    its.repaid_in = std::clamp(its.repaid_in, life, life + kBurstOfEntries * kLivesPerEntry) + kLivesPerEntry;
    if (write(std::move(book), stop)) return;
  }
}

bool TurnKeeper::has_forgotten(const PoolMap& map) const {
  PoolMap whole = map;
  known_.restore(whole);
  return whole != map;
}

void TurnKeeper::note_entered(const Folders& folders, const PoolMap& map) {
  entered_ = folders;
  known_.learn(map, book_);
}

void TurnKeeper::read(const std::stop_token& stop) {
  MapStore::Stored stored = stores_.turns->read(stop);
  if (stored.text != stored_.text) {
    TurnBook book = turn_book_of(*stores_.turns, stored, *settings_);
    used_.take_from(book);
    book_ = std::move(book);
  }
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

bool TurnKeeper::is_long_retired(NodeId node, node::FolderId folder, const PoolMap& map,
                                 const std::stop_token& stop) const {
  const auto listed = map.retired().find(node);
  return listed != map.retired().end() && listed->second.size() >= PoolMap::kMostRetired &&
         stores_.long_retired && stores_.long_retired(node, folder)->read(stop).text;
}

void TurnKeeper::keep_dropped(const PoolMap& before, const PoolMap& after,
                              const std::stop_token& stop) const {
  for (const auto& [node, folders] : before.retired()) {
    for (const node::FolderId folder : folders) {
      if (after.is_retired(node, folder) || !stores_.long_retired) continue;
      // If another writer comes first, it has written the same.
      const auto record = stores_.long_retired(node, folder);
      record->replace(record->read(stop), "retired\n", stop);
    }
  }
}

void TurnKeeper::place(const Folders& folders, PoolMap& map, TurnBook& book,
                       const std::stop_token& stop) const {
  known_.restore(map, book);
  for (const auto& [node, folder] : folders) {
    const auto last = entered_.find(node);
    if (folder == 0 || map.is_retired(node, folder) || (last != entered_.end() && last->second == folder))
      continue;
    node::FolderId& entered = book.folders.try_emplace(node, folder).first->second;
    if (entered == folder) continue;
    // One that was retired long ago is listed again, so that it learns of it.
    map.retire(node, is_long_retired(node, folder, map, stop) ? folder : std::exchange(entered, folder));
  }
}

std::optional<PoolMap> TurnKeeper::replace_folders(const Folders& folders, const PoolMap& map, TurnBook& book,
                                                   const std::stop_token& stop) const {
  const Folders as_read = book.folders;
  PoolMap after = map;
  place(folders, after, book, stop);
  if (after == map && known_.are(as_read)) return after;
  book.folders = as_read;
  // Read after the book, so it has retired whatever the book's folders replaced.
  const MapStore::Stored stored = stores_.map->read(stop);
  const PoolMap before = after = pool_map_of(*stores_.map, stored, *settings_);
  // A write would name a configuration that the restored store does not have, until it is applied again.
  if (has_forgotten(before) && configuration_named(stored, settings_->epoch) < settings_->revision())
    return std::nullopt;
  place(folders, after, book, stop);
  keep_dropped(before, after, stop);
  if (after == before || stores_.map->replace(stored, after.json(), stop)) return after;
  book.folders = as_read;
  return std::nullopt;
}

}  // namespace ranpool::membership
