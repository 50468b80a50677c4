#include "membership/document.h"

#include <fmt/core.h>

#include <charconv>

#include "base/error.h"

namespace ranpool::membership {

Json parse_document(const std::string& text, std::uint32_t format, const protocol::Settings& settings) {
  Json document;
  try {
    document = Json::parse(text);
  } catch (const Json::exception& error) {
    throw InputError(error.what());
  }
  if (const std::uint32_t found = number(document, "format"); found < 1 || found > format)
    throw InputError(fmt::format("it has format {}, and this program reads {}", found, format));
  // Releases before 0.4.0 did not say whose it is, and nor does the map of a `ranpool run`.
  const Json epoch = document.value("epoch_ns", Json(settings.epoch));
  if (settings.epoch != 0 && epoch != settings.epoch) {
    throw InputError(
        fmt::format("it is the map of another pool, whose epoch_ns is {} and not {}. Give each pool "
                    "a file, or a `key` in etcd.yaml, of its own",
                    epoch.dump(), settings.epoch));
  }
  return document;
}

std::uint32_t number(const Json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end() || !found->is_number_unsigned() || found->get<std::uint64_t>() > UINT32_MAX)
    throw InputError(fmt::format("'{}' must be a whole number", key));
  return found->get<std::uint32_t>();
}

protocol::Revision revision_named(const Json& map) {
  if (!map.contains("configuration")) return {};
  const Json applied = map.value("applied_ns", Json(0));
  if (!applied.is_number_integer()) throw InputError("'applied_ns' must be a whole number");
  return {applied.get<std::int64_t>(), number(map, "configuration")};
}

std::uint64_t id_of(const Json& text) {
  const std::string digits = text.is_string() ? text.get<std::string>() : "";
  std::uint64_t id = 0;
  const char* last = digits.data() + digits.size();
  const auto [end, error] = std::from_chars(digits.data(), last, id, 16);
  if (error != std::errc() || end != last) throw InputError("an id must be a text of 16 hexadecimal digits");
  return id;
}

std::string text_of_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

}  // namespace ranpool::membership
