#pragma once

#include <set>

#include "ops/key_file.h"

namespace ranpool::ops {

/// The keys that one pool has revoked or retired, by all master files that its nodes have had. It only grows,
/// so an old file brings none back. It holds no secret.
class KeyWithdrawals {
 public:
  explicit KeyWithdrawals(std::int64_t epoch) : epoch_(epoch) {}

  /// A node has taken `master`.
  void note(const KeyFile& master);
  /// Adds what another's `text` has. Damage ends the reading.
  void merge(const std::string& text);
  std::string text() const;

  /// What is left of that file. Nothing if all of its keys are retired.
  std::optional<KeyFile> without_them(KeyFile master) const;

 private:
  std::string name_of(const node::Key& key) const;
  void retire_predecessors();

  std::int64_t epoch_;
  std::map<std::string, std::map<int, int>> revoked_;  ///< by the master key's name, as in a KeyFile
  std::set<std::string> retired_;
  /// The old key and the new one of each rotation. Its end may come at a start, with no file before it.
  std::set<std::pair<std::string, std::string>> rotations_;
  /// The keys that this process has seen with their rotation over. The text does not have them.
  std::set<std::string> established_;
};

}  // namespace ranpool::ops
