#include "membership/etcd_store.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

namespace ranpool::membership {
namespace {

using nlohmann::json;

constexpr std::string_view kMayBeMade = "{}. The change may still have been made";

const unsigned char* bytes_of(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string to_base64(const std::string& text) {
  std::vector<unsigned char> out(text.size() / 3 * 4 + 5);
  return {out.begin(),
          out.begin() + EVP_EncodeBlock(out.data(), bytes_of(text), static_cast<int>(text.size()))};
}

std::string from_base64(const std::string& text) {
  std::vector<unsigned char> out(text.size());
  const int padding = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  const int size = EVP_DecodeBlock(out.data(), bytes_of(text), static_cast<int>(text.size())) - padding;
  if (size < 0) throw std::runtime_error("etcd sent a value that is not base64");
  return {out.begin(), out.begin() + size};
}

// The gateway writes 64-bit numbers as strings.
std::int64_t revision(const json& object, const char* key) {
  return std::stoll(object.at(key).get<std::string>());
}

}  // namespace

MapStore::Stored EtcdStore::read(const std::stop_token& stop) { return read_at(0, stop); }

std::optional<std::string> EtcdStore::successor_of(const Stored& old, const std::stop_token& stop) {
  std::optional<std::string> text;
  for (Stored later = read(stop); later.written > old.written; later = read_at(later.written - 1, stop))
    text = later.text;
  return text;
}

MapStore::Stored EtcdStore::read_at(std::int64_t at, const std::stop_token& stop) {
  const json reply =
      client_.read("kv/range", {{"key", to_base64(key_)}, {"revision", std::to_string(at)}}, stop);
  const std::int64_t seen = revision(reply.at("header"), "revision");
  if (!reply.contains("kvs")) return {std::nullopt, 0, seen};
  const json& entry = reply.at("kvs").at(0);
  return {from_base64(entry.value("value", "")), revision(entry, "mod_revision"), seen};
}

bool EtcdStore::replace(const Stored& expected, const std::string& text, const std::stop_token& stop) {
  const std::string key = to_base64(key_);
  // A key that does not exist has revision 0.
  const json compare = {{"key", key},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", std::to_string(expected.written)}};
  const json put = {{"request_put", {{"key", key}, {"value", to_base64(text)}}}};
  const json txn = {{"compare", json::array({compare})}, {"success", json::array({put})}};
  // A request that times out may still be carried out. The next try, at another member, then loses to it.
  try {
    return client_.write("kv/txn", txn, stop).value("succeeded", false) ||
           successor_of(expected, stop) == text;
  } catch (const EtcdDenial& error) {
    throw EtcdDenial(fmt::format(kMayBeMade, error.what()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(kMayBeMade, error.what()));
  }
}

// The watch only says when to read again, so nothing depends on its being complete.
void EtcdStore::wait(const Stored& known, Millis limit, const std::stop_token& stop) {
  const json watch = {
      {"create_request", {{"key", to_base64(key_)}, {"start_revision", std::to_string(known.seen + 1)}}}};
  client_.watch(watch, limit, stop);
}

}  // namespace ranpool::membership
