#pragma once

#include <nlohmann/json_fwd.hpp>

#include "membership/http_client.h"

namespace ranpool::membership {

/// The map as one key of an etcd cluster, version 3.4 or later.
class EtcdStore final : public MapStore {
 public:
  explicit EtcdStore(EtcdConfig config) : config_(std::move(config)), http_(config_) {}
  EtcdStore(const EtcdStore&) = delete;
  EtcdStore& operator=(const EtcdStore&) = delete;

  std::string name() const override { return "etcd key " + config_.key; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& known, Millis limit, const std::stop_token& stop) override;

 private:
  /// At this revision, or for 0 the newest.
  Stored read_at(std::int64_t at, const std::stop_token& stop);
  /// What was written next after it.
  std::optional<std::string> successor_of(const Stored& old, const std::stop_token& stop);
  /// Tries each endpoint once, from the one that answered last.
  nlohmann::json call(const std::string& method, const nlohmann::json& request, const std::stop_token& stop);
  nlohmann::json call_as_user(const std::string& method, const nlohmann::json& request,
                              const std::stop_token& stop);
  nlohmann::json call_once(const std::string& method, const nlohmann::json& request,
                           const std::stop_token& stop);
  void log_in(const std::stop_token& stop);
  std::string url(const std::string& method) const { return config_.endpoints[endpoint_] + "/v3/" + method; }

  EtcdConfig config_;
  HttpClient http_;
  std::size_t endpoint_ = 0;
  std::string token_;
  std::chrono::steady_clock::time_point logged_in_;
  std::exception_ptr refusal_;  ///< of the last login
  std::chrono::steady_clock::time_point next_login_;
};

}  // namespace ranpool::membership
