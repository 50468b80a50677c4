#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

/// Reading what people type, for scenarios and traces alike.
namespace ranpool::config::text {

std::string_view trimmed(std::string_view text);
std::string lower(std::string_view text);
/// The whole text as a finite decimal number.
std::optional<double> number(std::string_view text);
/// A file's text, which Windows may have saved as UTF-16 or in its western code page.
std::string as_utf8(const std::string& bytes);
/// A CSV field as one line, with single plain spaces, and its doubled quotes single.
std::string one_line(std::string_view field);
/// In quotes, cut short and free of control characters, for a message.
std::string quote(std::string_view text);
/// In double quotes, so that YAML reads it back the same.
std::string yaml_string(const std::string& text);
/// "did you mean X?" if one of `names` is close to `name`, and otherwise the list of them.
std::string suggestion(std::string_view name, std::span<const std::string> names);

/// The same in every release.
std::uint64_t digest(std::string_view text);

}  // namespace ranpool::config::text
