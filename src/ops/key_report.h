#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "ops/key_file.h"

namespace prometheus {
struct MetricFamily;
}

namespace ranpool::ops {

/// Its query is a nonce.
inline constexpr const char* kKeysPage = "/keys";

/// The keys that a node uses.
struct KeyReport {
  NodeId node;
  KeyFile file;
  bool refuses_file = false;
  bool is_its_sites = false;
  /// As in the file, with those that only the pool's record has yet.
  std::map<int, int> revoked = {};
};

/// What a node says of them on that page. Anybody could, so a rotation goes only by what is proven.
struct KeyClaim {
  std::int64_t version = 0;
  std::string digest;
  bool refuses_file = false;
  std::uint32_t configuration = 0;
  std::int64_t map_version = 0;
  std::string proof = {};

  /// Whether a holder of that file has made it, for this nonce.
  bool is_proven(NodeId node, const KeyFile& file, const node::Key& nonce) const;
};

void add_key_metrics(const std::vector<KeyReport>& reports, std::vector<prometheus::MetricFamily>& families);
std::string write_key_claims(const std::vector<KeyReport>& reports, std::uint32_t configuration,
                             std::int64_t map_version, const node::Key& nonce);
std::map<NodeId, KeyClaim> read_key_claims(const std::string& page);

}  // namespace ranpool::ops
