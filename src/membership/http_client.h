#pragma once

#include "membership/etcd_config.h"
#include "membership/map_store.h"

namespace ranpool::membership {

/// Asks etcd's JSON gateway, or a node, through libcurl, and keeps the connection between requests.
class HttpClient {
 public:
  struct Request {
    std::string url;
    std::string body;  ///< with none, the request is a GET
    std::string token;
    Millis limit;
    /// For a reply that never ends: whether what has come so far is enough. Running out of time is then no
    /// error.
    std::function<bool(const std::string&)> enough = {};
  };
  struct Reply {
    int status = 0;
    std::string body;
  };

  /// `config` outlives it.
  explicit HttpClient(const EtcdConfig& config);

  /// Throws std::runtime_error if there is no reply.
  Reply post(const Request& request, const std::stop_token& stop);

 private:
  const EtcdConfig* config_;
  std::shared_ptr<void> connections_;
};

}  // namespace ranpool::membership
