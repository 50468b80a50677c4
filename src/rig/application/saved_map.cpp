#include "rig/application/saved_map.h"

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "base/random.h"
#include "history/digest.h"
#include "upper/application.h"

namespace ranpool::rig {
namespace {

struct Head {
  std::uint64_t serial;
  std::uint64_t size;
  std::uint64_t check;
};

std::uint64_t check_of(const SavedMap::Record& record) {
  return mix(record.serial, history::digest(record.bytes));
}

}  // namespace

std::size_t SavedMap::bytes_for(const protocol::Settings& settings) {
  return 2 * (sizeof(Head) + upper::most_map_bytes(settings.servers, settings.sites));
}

SavedMap::SavedMap(MutableBytes memory) : memory_(memory) { find_latest(); }

void SavedMap::find_latest() {
  latest_ = {};
  for (const int which : {0, 1}) {
    Head head{};
    std::memcpy(&head, half(which).data(), sizeof head);
    if (head.serial <= latest_.serial || head.size > half(which).size() - sizeof head) continue;
    const Record record{head.serial, half(which).subspan(sizeof head, head.size)};
    if (head.check != check_of(record)) continue;
    latest_ = record;
    latest_half_ = which;
  }
}

void SavedMap::put(const Record& record, bool latest_is_whole) {
  if (record.serial <= latest_.serial) return;
  if (record.bytes.size() > half(0).size() - sizeof(Head))
    throw std::logic_error("the record of the pool map is longer than most_map_bytes");
  if (latest_is_whole) latest_half_ = 1 - latest_half_;
  const MutableBytes to = half(latest_half_);
  const Head head{record.serial, record.bytes.size(), check_of(record)};
  std::memcpy(to.data(), &head, sizeof head);
  std::ranges::copy(record.bytes, to.subspan(sizeof head).begin());
  latest_ = {record.serial, to.subspan(sizeof head, head.size)};
}

void SavedMap::go_back_to(const SavedMap& other) {
  std::ranges::copy(other.memory_, memory_.begin());
  find_latest();
}

}  // namespace ranpool::rig
