#include "membership/etcd_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "live/look_up.h"

namespace ranpool::membership {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr Millis kRequestLimit{3000};
// A takeover waits for a read. While reads are quick, the others are asked if a member takes this long.
constexpr Millis kQuickLimit{250};
constexpr Millis kProbeLimit{1000};
constexpr Millis kBetweenProbes{50};
// etcd works on at a login that its client has given up. So once every member has been late with one, all
// nodes are probably logging in, and each waits for its own to have its turn.
constexpr Millis kQueuedLoginLimit{60'000};
// For a user who is refused. A login costs etcd tens of milliseconds, and every node looks once a second.
constexpr Millis kBetweenLogins{8000};
constexpr int kHttpOk = 200;
constexpr int kHttpForbidden = 403;
constexpr int kHttpNotFound = 404;
constexpr int kHttpUnavailable = 503;
constexpr std::size_t kMostOfAnError = 200;

/// etcd itself answered.
struct Refusal : std::runtime_error {
  Refusal(int http_status, const std::string& cause)
      : std::runtime_error(cause),
        of_user(http_status == kHttpForbidden || cause.find("authentication failed") != std::string::npos),
        of_member(http_status == kHttpUnavailable),
        needs_no_login(cause.find("authentication is not enabled") != std::string::npos) {}
  bool of_user;    ///< every member would say the same
  bool of_member;  ///< as when it has no leader
  bool needs_no_login;
};

std::string cannot_use(const std::vector<std::string>& causes) {
  return fmt::format("cannot use etcd at {}", fmt::join(causes, "; "));
}

bool is_of_user(const std::exception& error) {
  const auto* refusal = dynamic_cast<const Refusal*>(&error);
  return refusal != nullptr && refusal->of_user;
}

// Only a member that has a leader, and is up to date, gets as far as the user of a read. So it takes no
// login.
bool passes_probe(HttpClient& http, const std::string& url, Millis limit, const std::stop_token& stop) {
  return http.post({url, R"({"key": "AA=="})", "", limit}, stop).status != kHttpUnavailable;
}

}  // namespace

json EtcdClient::ask(const Call& call, const std::string& token, const std::stop_token& stop) {
  const HttpClient::Reply reply = http_.post(
      {url(call.member, call.method), call.body, token, call.limit, {}, call.limit >= kRequestLimit}, stop);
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
  throw Refusal(reply.status, fmt::format("status {}, {}", reply.status, cause));
}

std::string EtcdClient::log_in(std::size_t member, const std::stop_token& stop) {
  const EtcdSession::Login last = session_->login();
  if (!last.refusal.empty() && Clock::now() < last.at + kBetweenLogins)
    throw Refusal(kHttpForbidden, last.refusal);
  const json account = {{"name", config_.user}, {"password", config_.password}};
  const Millis limit = late_logins_ < config_.endpoints.size() ? kRequestLimit : kQueuedLoginLimit;
  try {
    std::string token = ask({"auth/authenticate", account.dump(), limit, member}, "", stop).at("token");
    late_logins_ = 0;
    session_->set_login({token, Clock::now()});
    return token;
  } catch (const Refusal& refusal) {
    // Clients get their passwords before authentication is turned on.
    if (refusal.needs_no_login) return "";
    if (refusal.of_user) session_->set_login({"", Clock::now(), refusal.what()});
    if (refusal.of_member) ++late_logins_;
    throw;
  } catch (const HttpClient::NoReply& failure) {
    if (failure.was_sent && failure.timed_out) ++late_logins_;
    throw;
  }
}

bool EtcdClient::answers_without_token(std::size_t member, const std::stop_token& stop) {
  try {
    return passes_probe(http_, url(member, "kv/range"), kProbeLimit, stop);
  } catch (const HttpClient::NoReply&) {
    return false;
  }
}

// A token is good on every member, until it expires. But etcd does not always say that one is bad: a restored
// store leaves it unanswered, and some builds close the connection. So a failure costs the token, unless it
// is the member's. Otherwise every stall would end with all nodes logging in at once.
json EtcdClient::ask_as_user(const Call& call, const std::stop_token& stop) {
  if (const EtcdSession::Login login = session_->login(); !login.token.empty()) {
    try {
      return ask(call, login.token, stop);
    } catch (const Refusal& refusal) {
      if (refusal.of_member || (refusal.of_user && Clock::now() < login.at + kBetweenLogins)) throw;
    } catch (const HttpClient::NoReply& failure) {
      if (!failure.was_sent) throw;
      if (failure.timed_out && (call.limit < kRequestLimit || !answers_without_token(call.member, stop)))
        throw;
    }
    session_->set_login({});
  }
  return ask(call, config_.user.empty() ? "" : log_in(call.member, stop), stop);
}

json EtcdClient::ask_any(Call call, const std::stop_token& stop) {
  std::vector<std::string> causes;
  const std::size_t first = session_->member();
  for (std::size_t tried = 0; tried < config_.endpoints.size(); ++tried) {
    call.member = (first + tried) % config_.endpoints.size();
    try {
      json reply = ask_as_user(call, stop);
      session_->set_member(call.member);
      return reply;
    } catch (const std::exception& error) {
      causes.push_back(fmt::format("{}: {}", config_.endpoints[call.member], error.what()));
      if (is_of_user(error)) throw EtcdDenial(cannot_use(causes));
    }
  }
  throw std::runtime_error(cannot_use(causes));
}

// During an election no member answers, and nothing says which of them will afterwards.
void EtcdClient::find_member(std::optional<std::size_t> late, const std::stop_token& stop) {
  std::stop_source ended;
  const std::stop_callback on_stop(stop, [&ended] { ended.request_stop(); });
  std::vector<std::string> causes(config_.endpoints.size());
  std::atomic<bool> is_found = false;
  live::side_by_side(causes.size(), [&](std::size_t member) {
    if (member == late) pause_for(kProbeLimit, ended.get_token());
    const Clock::time_point end = Clock::now() + kRequestLimit;
    try {
      HttpClient http(config_);
      for (Millis left = kRequestLimit;
           !passes_probe(http, url(member, "kv/range"), left, ended.get_token());) {
        pause_for(kBetweenProbes, ended.get_token());
        left = std::chrono::ceil<Millis>(end - Clock::now());
        if (left < kQuickLimit) throw std::runtime_error("status 503, as when it has no leader");
      }
      if (!is_found.exchange(true)) session_->set_member(member);
      ended.request_stop();
    } catch (const std::exception& error) {
      causes[member] = fmt::format("{}: {}", config_.endpoints[member], error.what());
    }
  });
  if (!is_found) throw std::runtime_error(cannot_use(causes));
}

json EtcdClient::read(const std::string& method, const json& request, const std::stop_token& stop) {
  const auto timed = [this](const auto& get) {
    const Clock::time_point start = Clock::now();
    json reply = get();
    last_read_ = Clock::now() - start;
    return reply;
  };
  if (const std::size_t member = session_->member(); config_.endpoints.size() > 1) {
    const Millis limit = std::clamp(std::chrono::ceil<Millis>(2 * last_read_), kQuickLimit, kRequestLimit);
    try {
      return timed([&] { return ask_as_user({method, request.dump(), limit, member}, stop); });
    } catch (const HttpClient::NoReply& failure) {
      find_member(failure.timed_out ? std::optional(member) : std::nullopt, stop);
    } catch (const std::exception& error) {
      if (!is_of_user(error)) find_member(std::nullopt, stop);
    }
  }
  return timed([&] { return ask_any({method, request.dump(), kRequestLimit}, stop); });
}

json EtcdClient::write(const std::string& method, const json& request, const std::stop_token& stop) {
  return ask_any({method, request.dump(), kRequestLimit}, stop);
}

void EtcdClient::watch(const json& request, Millis limit, const std::stop_token& stop) {
  // One message a line, and the first only says that the watch exists.
  const auto has_news = [](const std::string& body) { return std::ranges::count(body, '\n') > 1; };
  try {
    http_.post({url(session_->member(), "watch"), request.dump(), session_->login().token, limit, has_news},
               stop);
  } catch (const std::runtime_error&) {
    // The read that follows tries the other members, and says what is wrong.
  }
}

}  // namespace ranpool::membership
