#include "upper/map_record.h"

#include "base/error.h"
#include "base/wire.h"

namespace ranpool::upper {
namespace {
constexpr std::uint8_t kFormat = 1;
// Of a term's first byte.
constexpr std::uint8_t kOut = 1;
constexpr std::uint8_t kDrained = 2;
constexpr std::uint8_t kHasDrainedSince = 4;
constexpr std::uint8_t kEmpty = 8;
// In place of that byte. Two times follow, and no term.
constexpr std::uint8_t kOrphaning = 128;
constexpr std::uint8_t kGoneBack = 1;
constexpr std::uint8_t kWelcomed = 2;
constexpr std::uint8_t kUntoldGaps = 4;
}  // namespace

std::vector<std::uint8_t> map_record(const node::Members& members, const Orphanings& orphanings) {
  std::vector<std::uint8_t> record(5 + 11 * members.terms.size() + 19 * orphanings.size());
  WireWriter writer(record.data());
  writer.put(kFormat, members.version);
  for (const auto& [node, term] : members.terms) {
    const int flags = (term.is_out ? kOut : 0) | (term.is_drained ? kDrained : 0) |
                      (term.drained_since != 0 ? kHasDrainedSince : 0) | (term.is_empty ? kEmpty : 0);
    writer.put(node, static_cast<std::uint8_t>(flags), term.since);
    if (term.drained_since != 0) writer.put(term.drained_since);
  }
  for (const auto& [site, its] : orphanings) {
    const int flags = kOrphaning | (its.has_gone_back ? kGoneBack : 0) | (its.was_welcomed ? kWelcomed : 0) |
                      (its.has_untold_gaps ? kUntoldGaps : 0);
    writer.put(NodeId::site(site), static_cast<std::uint8_t>(flags), its.time, its.renewed);
  }
  record.resize(writer.at() - record.data());
  return record;
}

node::Members read_map_record(Bytes record, Orphanings* orphanings) {
  node::Members members;
  WireReader reader(record);
  std::uint8_t format = kFormat;
  reader.get(format, members.version);
  NodeId node;
  node::MapVersion since = 0;
  bool is_whole = true;
  for (std::uint8_t flags = 0; is_whole && reader.get(node, flags);) {
    if ((flags & ~(kGoneBack | kWelcomed | kUntoldGaps)) == kOrphaning) {
      Orphaning its{.has_gone_back = (flags & kGoneBack) != 0,
                    .was_welcomed = (flags & kWelcomed) != 0,
                    .has_untold_gaps = (flags & kUntoldGaps) != 0};
      is_whole = reader.get(its.time, its.renewed);
      if (orphanings != nullptr) (*orphanings)[node.index()] = its;
      continue;
    }
    is_whole = reader.get(since);
    node::Members::Term& term = members.terms[node] = {(flags & kOut) != 0, since, (flags & kDrained) != 0};
    term.is_empty = (flags & kEmpty) != 0;
    if ((flags & kHasDrainedSince) != 0) reader.get(term.drained_since);
  }
  if (format != kFormat || !is_whole || !reader.rest().empty())
    throw InputError("the application's synced_map is not a record that save_map was given");
  return members;
}

}  // namespace ranpool::upper
