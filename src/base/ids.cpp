#include "base/ids.h"

#include <array>
#include <charconv>

namespace ranpool {
namespace {
constexpr std::array<std::string_view, 3> kPrefixes = {"server-", "site-", "upper-"};
}

std::optional<NodeId> NodeId::parse(std::string_view name) {
  if (name == "switch") return the_switch();
  for (std::size_t kind = 0; kind < kPrefixes.size(); ++kind) {
    if (!name.starts_with(kPrefixes[kind])) continue;
    const std::string_view digits = name.substr(kPrefixes[kind].size());
    int index = -1;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), index);
    if (error != std::errc{} || end != digits.end() || index < 0 || index > kMaxIndex) break;
    return NodeId(static_cast<NodeKind>(kind), index);
  }
  return std::nullopt;
}

std::string NodeId::name() const {
  if (!*this) return "nobody";
  if (kind() == NodeKind::kSwitch) return "switch";
  return std::string(kPrefixes[static_cast<std::size_t>(kind())]) + std::to_string(index());
}

}  // namespace ranpool
