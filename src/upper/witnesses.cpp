#include "upper/witnesses.h"

#include <fmt/format.h>

namespace ranpool::upper {

std::string names_of(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &NodeId::name);
  return names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", "));
}

std::string Witnesses::describe() const {
  return fmt::format("Awaited: {}. Restarted: {}.", names_of(silent), names_of(restarted));
}

}  // namespace ranpool::upper
