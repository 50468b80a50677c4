#include "upper/import.h"

#include <algorithm>
#include <map>

#include "upper/lines.h"

namespace ranpool::upper {

std::vector<Entry> imported_ledger(std::int64_t epoch, int site, std::span<const StoredCursor> cursors) {
  std::vector<Entry> entries;
  const auto add = [&](const Line& line) {
    entries.push_back(entry_of(site, static_cast<std::uint32_t>(entries.size()), line));
  };
  add(Head{.epoch = epoch});
  add(Run{});
  std::map<UserId, Seq> floors;
  for (const auto& [user, seq] : cursors) {
    if (seq == 0) continue;
    add(Span{
        .kind = Span::Kind::kImported, .user = user, .first = first_seq(generation_of(seq)), .next = seq});
    floors[user] = std::max(floors[user], seq);
  }
  for (const auto& [user, floor] : floors) add(Span{.kind = Span::Kind::kFloor, .user = user, .next = floor});
  return entries;
}

}  // namespace ranpool::upper
