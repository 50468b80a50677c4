#pragma once

#include <span>

#include "config/deployment.h"
#include "config/value.h"

/// The steps of reading that a deployment and a scenario share. All throw InputError.
namespace ranpool::config {

/// `what` names it in a message.
std::string read_file(const std::filesystem::path& file, std::string_view what, std::size_t most_mb = 4);
/// Makes `file`, which `written` named, absolute.
void find_file(const Value& written, const std::filesystem::path& folder, std::filesystem::path& file);
/// Adds a value, or a section's values, by dotted key. Fails on a key that is unknown.
void add_known(const Value& value, std::span<const std::string> names, Values& into,
               bool (*is_known_too)(std::string_view) = nullptr);
/// Once the keys are read: reads `cells`, and works out what was left to `auto`.
void complete(const Values& values, const std::filesystem::path& folder, Deployment& deployment, Loads loads);

}  // namespace ranpool::config
