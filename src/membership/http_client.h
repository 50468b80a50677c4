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
    /// Whether the first look-up of the host's name may take longer than `limit`. No look-up counts against
    /// it.
    bool waits_for_name = true;
  };
  struct Reply {
    int status = 0;
    std::string body;
  };
  struct NoReply : std::runtime_error {
    NoReply(const std::string& cause, bool sent, bool late)
        : std::runtime_error(cause), was_sent(sent), timed_out(late) {}
    bool was_sent;
    bool timed_out;
  };

  /// `config` outlives it.
  explicit HttpClient(const EtcdConfig& config);

  /// Throws NoReply.
  Reply post(const Request& request, const std::stop_token& stop);

 private:
  const EtcdConfig* config_;
  std::shared_ptr<void> connections_;  ///< none after a failure
};

}  // namespace ranpool::membership
