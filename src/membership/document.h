#pragma once

#include <nlohmann/json.hpp>

#include "protocol/settings.h"

/// What the store's two documents have in common. All of these throw InputError.
namespace ranpool::membership {

using Json = nlohmann::json;

/// Refuses a later format than `format`, and a document of another pool.
Json parse_document(const std::string& text, std::uint32_t format, const protocol::Settings& settings);
std::uint32_t number(const Json& object, const char* key);
/// Random ids are hexadecimal texts, since many tools round a number of 64 bits.
std::uint64_t id_of(const Json& text);
std::string text_of_id(std::uint64_t id);

/// The configuration that a map names.
protocol::Revision revision_named(const Json& map);

}  // namespace ranpool::membership
