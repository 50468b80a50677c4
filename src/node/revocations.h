#pragma once

#include <atomic>
#include <map>

namespace ranpool::node {

/// The sites' keys that a process with the master refuses. It may have missed some while it was off. For any
/// threads.
class Revocations {
 public:
  /// How often each has been revoked.
  using BySite = std::map<int, int>;

  virtual BySite revoked() const = 0;
  /// Adds those that a peer has told of. Returns whether the key file lacks any.
  virtual bool revoke(const BySite& sites) = 0;

  std::atomic<bool> are_known = false;  ///< the map's store or a peer has told this start
  std::atomic<bool> are_from_peer =
      false;  ///< which is asked in any case, since the store may have gone back

 protected:
  ~Revocations() = default;
};

}  // namespace ranpool::node
