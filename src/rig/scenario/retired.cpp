#include "rig/scenario/retired.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace ranpool::rig {
namespace {

using config::Value;
using config::Values;

struct Retired {
  std::string_view key;
  std::string_view kept;  ///< the value that describes what a server does
  std::string_view instead;
};

constexpr std::array kRetired{
    Retired{"pool.tasks", "code_block", "a task is always one code block"},
    Retired{"pool.network_core", "false", "all cores share the network work"},
    Retired{"pool.sample_copy", "mirrored", "the standby always gets the samples"},
    Retired{"pool.hedge", "silence", "the standby decodes only for a silent or late owner"}};

}  // namespace

bool is_retired(std::string_view key) { return std::ranges::count(kRetired, key, &Retired::key) > 0; }

void drop_retired(Values& values) {
  // A saved scenario names every key, which no scenario written by hand does.
  const bool is_saved = std::ranges::all_of(kRetired, [&](const Retired& retired) {
    const auto found = values.find(retired.key);
    return found != values.end() && found->second.from_file();
  });
  const auto object_to = [&](const Value& value, std::string_view instead) {
    const std::string cause = fmt::format("{} has been removed: {}", value.word(), instead);
    if (!is_saved || !value.from_file()) value.fail(cause + "; delete the key");
    fmt::print(stderr, "ranpool: {}: {}: {}\n", value.place(), value.key(), cause);
  };
  for (const auto& [key, kept, instead] : kRetired) {
    const auto found = values.find(key);
    if (found == values.end()) continue;
    const std::string word = found->second.word();
    if (word != kept && !(kept == "false" && (word == "no" || word == "off")))
      object_to(found->second, instead);
    values.erase(found);
  }
  if (const auto soft = values.find("pool.soft_state");
      soft != values.end() && soft->second.word() == "soft_bits") {
    object_to(soft->second, "soft state is kept as samples");
    values.erase(soft);
  }
}

}  // namespace ranpool::rig
