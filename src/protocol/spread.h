#pragma once

#include "protocol/settings.h"

namespace ranpool::protocol {

/// Whether any two of some servers are apart. None are just if all share a rack, or all share a host.
class Spread {
 public:
  /// The settings outlive it.
  explicit Spread(const Settings& settings) : settings_(&settings) {}

  void add(NodeId server) {
    if (!first_) first_ = server;
    has_two_racks_ |= settings_->rack_of(server) != settings_->rack_of(first_);
    has_two_hosts_ |= settings_->host_of(server) != settings_->host_of(first_);
  }
  bool is_empty() const { return !first_; }
  bool has_two_domains() const { return has_two_racks_ && has_two_hosts_; }

 private:
  const Settings* settings_;
  NodeId first_;
  bool has_two_racks_ = false;
  bool has_two_hosts_ = false;
};

}  // namespace ranpool::protocol
