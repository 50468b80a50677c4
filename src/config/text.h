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
/// The text of the file `name`, which is UTF-8 or marked as UTF-16. Throws InputError for any other: nothing
/// in a file tells its code page.
std::string decoded(const std::string& bytes, std::string_view name);
/// The same with `?` for each byte that is no text, where those can only be in comments and captions.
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
