#pragma once

#include "membership/etcd_client.h"

namespace ranpool::membership {

/// The map as one key of an etcd cluster, version 3.4 or later.
class EtcdStore final : public MapStore {
 public:
  explicit EtcdStore(EtcdConfig config,
                     std::shared_ptr<EtcdSession> session = std::make_shared<EtcdSession>())
      : key_(config.key), client_(std::move(config), std::move(session)) {}

  std::string name() const override { return "etcd key " + key_; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& known, Millis limit, const std::stop_token& stop) override;

 private:
  /// At this revision, or for 0 the newest.
  Stored read_at(std::int64_t at, const std::stop_token& stop);
  /// What was written next after it.
  std::optional<std::string> successor_of(const Stored& old, const std::stop_token& stop);

  std::string key_;
  EtcdClient client_;
};

}  // namespace ranpool::membership
