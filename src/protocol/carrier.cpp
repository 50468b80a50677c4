#include "protocol/carrier.h"

#include <mutex>
#include <set>

namespace ranpool::protocol {

std::string_view lasting_pattern(std::string_view letters) {
  static std::mutex mutex;
  // Never destroyed, since a node's threads may outlive `main`.
  static auto& known = *new std::set<std::string, std::less<>>;
  const std::lock_guard lock(mutex);
  return *known.emplace(letters).first;
}

std::vector<int> rarer_numbers_of(const Carrier& its) {
  std::vector<int> numbers(its.own_pattern.begin(), its.own_pattern.end());
  if (its.special_slot.is_stated() || its.offset_to_carrier != 0)
    numbers.insert(numbers.end(),
                   {its.special_slot.downlink, its.special_slot.uplink, its.offset_to_carrier});
  return numbers;
}

}  // namespace ranpool::protocol
