#include "membership/etcd_store.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

namespace ranpool::membership {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr Millis kRequestLimit{3000};
// For a user who is refused. A login costs etcd tens of milliseconds, and every node looks once a second.
constexpr Millis kBetweenLogins{8000};
constexpr int kHttpOk = 200;
constexpr int kHttpForbidden = 403;
constexpr int kHttpNotFound = 404;
constexpr std::size_t kMostOfAnError = 200;

/// etcd itself answered.
struct Refusal : std::runtime_error {
  Refusal(int http_status, const std::string& cause)
      : std::runtime_error(fmt::format("status {}, {}", http_status, cause)),
        of_user(http_status == kHttpForbidden || cause.find("authentication failed") != std::string::npos),
        needs_no_login(cause.find("authentication is not enabled") != std::string::npos) {}
  bool of_user;  ///< every member would say the same
  bool needs_no_login;
};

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

json EtcdStore::call_once(const std::string& method, const json& request, const std::stop_token& stop) {
  const HttpClient::Reply reply = http_.post({url(method), request.dump(), token_, kRequestLimit}, stop);
  json body = json::parse(reply.body, nullptr, false);
  if (reply.status == kHttpOk && body.contains("header")) return body;
  const bool has_message = body.contains("message") && body.at("message").is_string();
  std::string cause = has_message ? body.at("message").get<std::string>() : reply.body;
  cause.resize(std::min(cause.size(), kMostOfAnError));
  std::erase_if(cause, [](unsigned char c) { return std::iscntrl(c) != 0; });
  // The gateway's own errors are JSON.
  if (reply.status == kHttpNotFound && !body.is_object()) {
    cause +=
        ": this is not etcd's JSON gateway. An etcd that is started from a configuration file needs "
        "`enable-grpc-gateway: true` in it";
  }
  throw Refusal(reply.status, cause);
}

void EtcdStore::log_in(const std::stop_token& stop) {
  if (Clock::now() < next_login_) std::rethrow_exception(refusal_);
  try {
    token_ = call_once("auth/authenticate", {{"name", config_.user}, {"password", config_.password}}, stop)
                 .at("token");
    logged_in_ = Clock::now();
  } catch (const Refusal& refusal) {
    // Clients get their passwords before authentication is turned on.
    if (refusal.needs_no_login) return;
    refusal_ = std::current_exception();
    if (refusal.of_user) next_login_ = Clock::now() + kBetweenLogins;
    throw;
  }
}

// A token is good on every member, until it expires. But etcd does not always say that one is bad: a restored
// store leaves it unanswered, and some builds close the connection. So any failure costs the token.
json EtcdStore::call_as_user(const std::string& method, const json& request, const std::stop_token& stop) {
  if (!token_.empty()) {
    try {
      return call_once(method, request, stop);
    } catch (const Refusal& refusal) {
      if (refusal.of_user && Clock::now() < logged_in_ + kBetweenLogins) throw;
      token_.clear();
    } catch (const std::runtime_error&) {
      token_.clear();
      // A member that hangs is not waited for twice.
      if (config_.endpoints.size() > 1) throw;
    }
  }
  if (!config_.user.empty()) log_in(stop);
  return call_once(method, request, stop);
}

json EtcdStore::call(const std::string& method, const json& request, const std::stop_token& stop) {
  std::string causes;
  for (std::size_t tries = config_.endpoints.size(); tries > 0; --tries) {
    try {
      return call_as_user(method, request, stop);
    } catch (const std::exception& error) {
      causes +=
          fmt::format("{}{}: {}", causes.empty() ? "" : "; ", config_.endpoints[endpoint_], error.what());
      if (const auto* refusal = dynamic_cast<const Refusal*>(&error); refusal != nullptr && refusal->of_user)
        break;
      endpoint_ = (endpoint_ + 1) % config_.endpoints.size();
    }
  }
  throw std::runtime_error("cannot use etcd at " + causes);
}

MapStore::Stored EtcdStore::read(const std::stop_token& stop) { return read_at(0, stop); }

std::optional<std::string> EtcdStore::successor_of(const Stored& old, const std::stop_token& stop) {
  std::optional<std::string> text;
  for (Stored later = read(stop); later.written > old.written; later = read_at(later.written - 1, stop))
    text = later.text;
  return text;
}

MapStore::Stored EtcdStore::read_at(std::int64_t at, const std::stop_token& stop) {
  const json reply =
      call("kv/range", {{"key", to_base64(config_.key)}, {"revision", std::to_string(at)}}, stop);
  const std::int64_t seen = revision(reply.at("header"), "revision");
  if (!reply.contains("kvs")) return {std::nullopt, 0, seen};
  const json& entry = reply.at("kvs").at(0);
  return {from_base64(entry.value("value", "")), revision(entry, "mod_revision"), seen};
}

bool EtcdStore::replace(const Stored& expected, const std::string& text, const std::stop_token& stop) {
  const std::string key = to_base64(config_.key);
  // A key that does not exist has revision 0.
  const json compare = {{"key", key},
                        {"target", "MOD"},
                        {"result", "EQUAL"},
                        {"mod_revision", std::to_string(expected.written)}};
  const json put = {{"request_put", {{"key", key}, {"value", to_base64(text)}}}};
  const json txn = {{"compare", json::array({compare})}, {"success", json::array({put})}};
  // A request that times out may still be carried out. The next try, at another member, then loses to it.
  try {
    return call("kv/txn", txn, stop).value("succeeded", false) || successor_of(expected, stop) == text;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}. The change may still have been made", error.what()));
  }
}

// The watch only says when to read again, so nothing depends on its being complete.
void EtcdStore::wait(const Stored& known, Millis limit, const std::stop_token& stop) {
  const json watch = {
      {"create_request",
       {{"key", to_base64(config_.key)}, {"start_revision", std::to_string(known.seen + 1)}}}};
  // One message a line, and the first only says that the watch exists.
  const auto has_news = [](const std::string& body) { return std::ranges::count(body, '\n') > 1; };
  try {
    http_.post({url("watch"), watch.dump(), token_, limit, has_news}, stop);
  } catch (const std::runtime_error&) {
    // The read that follows tries the other endpoints, and says what is wrong.
  }
}

}  // namespace ranpool::membership
