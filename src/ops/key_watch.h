#pragma once

#include <mutex>

#include "base/ids.h"
#include "live/news.h"
#include "node/held_keys.h"
#include "node/revocations.h"
#include "ops/key_file.h"
#include "ops/key_record.h"
#include "ops/key_report.h"

namespace ranpool::ops {

/// Keeps the keys of a process as its files have them.
class KeyWatch final : public node::Revocations {
 public:
  struct Options {
    std::filesystem::path folder;
    /// Sites, or one other node. With none it holds no key.
    std::vector<NodeId> nodes;
    int site_count = 0;
    std::int64_t epoch = 0;
    bool must_be_private = false;
    bool has_dus = false;
  };

  /// Throws InputError.
  explicit KeyWatch(Options options);

  const node::HeldKeys& held() const { return held_; }
  std::vector<KeyReport> reports() const;
  /// Reads the files again, and takes those that are whole and not older. It tells of each change,
  /// and once of each refusal. It uses new keys at once, and returns when they are synced.
  void look(live::News& news);
  /// Before each look, with the node's count of fresh datagrams. Until a site has heard the pool under the
  /// file that it has, that may be another site's, and its version says nothing.
  void note_heard(NodeId node, std::int64_t datagrams);
  /// The pool now has so many sites. Another thread than that of `look` may say so, and waits for no disk.
  void cover(int site_count);

  bool has_master() const;

  // From any thread. The texts are those of KeyRecord.
  /// With `is_for_store`, which takes the master, a record that names none yet names this node's. The node
  /// learns that only from the store, where another start may come first.
  std::string record(bool is_for_store = false) const;
  /// Stops using the keys that this does not allow, whatever its file says. Returns whether the file has any.
  bool learn(const std::string& text, KeyRecord::From from = KeyRecord::From::kStore);
  // For a node that has the master.
  BySite revoked() const override;
  bool revoke(const BySite& sites) override;

 private:
  struct Source {
    NodeId node;
    NodeId owner;  ///< of its file: itself, or the site of a DU's upper node
    KeyFile taken;
    std::string refusal = {};
    std::optional<std::int64_t> heard = {};  ///< as first noted under this file
    bool is_unproven = false;
  };

  KeyFile read(NodeId node) const;
  std::optional<KeyFile> allowed_of(const KeyFile& file) const;
  /// Of each source.
  std::vector<std::optional<KeyFile>> allowed() const;
  bool take_if_newer(Source& source);
  void hold();

  /// For changes of the count of sites, of what has been taken, and of what is held.
  mutable std::mutex mutex_;
  Options options_;
  std::vector<Source> sources_;
  KeyRecord record_{options_.epoch};
  std::pair<std::optional<KeyFile>, int> listed_;  ///< what the record's sites were last listed from
  node::HeldKeys held_;
};

}  // namespace ranpool::ops
