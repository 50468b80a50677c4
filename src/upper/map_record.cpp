#include "upper/map_record.h"

#include "base/error.h"
#include "base/wire.h"

namespace ranpool::upper {
namespace {
constexpr std::uint8_t kFormat = 1;
enum State : std::uint8_t { kIn, kOut, kDrained };
}  // namespace

std::vector<std::uint8_t> map_record(const node::Members& members) {
  std::vector<std::uint8_t> record(5 + 7 * members.terms.size());
  WireWriter writer(record.data());
  writer.put(kFormat, members.version);
  for (const auto& [node, term] : members.terms)
    writer.put(node,
               static_cast<std::uint8_t>(term.is_out       ? kOut
                                         : term.is_drained ? kDrained
                                                           : kIn),
               term.since);
  return record;
}

node::Members read_map_record(Bytes record) {
  node::Members members;
  WireReader reader(record);
  std::uint8_t format = kFormat;
  reader.get(format, members.version);
  NodeId node;
  node::MapVersion since = 0;
  for (std::uint8_t state = kIn; reader.get(node, state, since);)
    members.terms[node] = {state == kOut, since, state == kDrained};
  if (format != kFormat || !reader.rest().empty())
    throw InputError("the application's synced_map is not a record that save_map was given");
  return members;
}

}  // namespace ranpool::upper
