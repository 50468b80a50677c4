#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

/// Reading what people type, for scenarios and traces alike.
namespace ranpool::rig::text {

std::string_view trimmed(std::string_view text);
std::string lower(std::string_view text);
/// The whole text as a finite decimal number.
std::optional<double> number(std::string_view text);
/// In quotes, cut short and free of control characters, for a message.
std::string quote(std::string_view text);
/// "did you mean X?" if one of `names` is close to `name`, and otherwise the list of them.
std::string suggestion(std::string_view name, std::span<const std::string> names);

}  // namespace ranpool::rig::text
