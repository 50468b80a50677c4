#pragma once

#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "membership/http_client.h"

namespace ranpool::membership {

/// etcd has said that the user may not do that.
struct EtcdDenial : std::runtime_error {
  using runtime_error::runtime_error;
};

/// What the clients of one user and cluster share, on any threads.
class EtcdSession {
 public:
  struct Login {
    std::string token;
    std::chrono::steady_clock::time_point at;
    std::string refusal = {};  ///< of the user
  };

  Login login() const {
    const std::scoped_lock lock(lock_);
    return login_;
  }
  void set_login(Login login) {
    const std::scoped_lock lock(lock_);
    login_ = std::move(login);
  }
  /// The one that answered last.
  std::size_t member() const { return member_; }
  void set_member(std::size_t member) { member_ = member; }

 private:
  mutable std::mutex lock_;
  Login login_;
  std::atomic<std::size_t> member_ = 0;
};

/// Asks an etcd cluster as its configuration's user, through whichever member answers. Calls throw
/// std::runtime_error, with each member's cause.
class EtcdClient {
 public:
  EtcdClient(EtcdConfig config, std::shared_ptr<EtcdSession> session)
      : config_(std::move(config)), session_(std::move(session)), http_(config_) {}
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  nlohmann::json read(const std::string& method, const nlohmann::json& request, const std::stop_token& stop);
  nlohmann::json write(const std::string& method, const nlohmann::json& request, const std::stop_token& stop);
  /// Returns at the watch's first event or failure, and after `limit` at the latest. It does not throw.
  void watch(const nlohmann::json& request, Millis limit, const std::stop_token& stop);

 private:
  struct Call {
    std::string method;
    std::string body;
    Millis limit;
    std::size_t member = 0;
  };

  /// Tries each member once, from the one that answered last.
  nlohmann::json ask_any(Call call, const std::stop_token& stop);
  /// Asks the members side by side, and makes the first that could answer a read the session's. One that has
  /// just been `late` is asked only if the others are slow too.
  void find_member(std::optional<std::size_t> late, const std::stop_token& stop);
  nlohmann::json ask_as_user(const Call& call, const std::stop_token& stop);
  nlohmann::json ask(const Call& call, const std::string& token, const std::stop_token& stop);
  std::string log_in(std::size_t member, const std::stop_token& stop);
  bool answers_without_token(std::size_t member, const std::stop_token& stop);
  std::string url(std::size_t member, const std::string& method) const {
    return config_.endpoints[member] + "/v3/" + method;
  }

  EtcdConfig config_;
  std::shared_ptr<EtcdSession> session_;
  HttpClient http_;
  std::chrono::steady_clock::duration last_read_ = {};  ///< how long it took
  std::size_t late_logins_ = 0;                         ///< running
};

}  // namespace ranpool::membership
