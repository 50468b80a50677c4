#pragma once

#include "membership/map_store.h"

namespace ranpool::membership {

/// A file, for the nodes that share its folder. Writers take no lock, since one may hold on a single host,
/// lapse, or outlive its holder. Each writes a draft under a name of its own, removes all other drafts, reads
/// the file again, and renames its draft into place. Of any two, one then reads the other's text or finds its
/// own draft gone. journal/shared-folder.md has the argument.
class FileStore final : public MapStore {
 public:
  /// With `keeps_room`, a spare file beside it lets it be written on a full disk.
  explicit FileStore(const std::filesystem::path& file, bool keeps_room = false)
      : file_(absolute(file)), keeps_room_(keeps_room) {}

  std::string name() const override { return file_; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& known, Millis limit, const std::stop_token& stop) override;

 private:
  Stored read_once() const;
  /// Throws std::system_error, also if another writer has removed its draft.
  bool replace_once(const Stored& expected, const std::string& text);
  bool replace_in_kept_room(const Stored& expected, const std::string& text,
                            const std::filesystem::path& draft);
  /// Shuts out the other writers, unless the file is no longer `expected`.
  bool is_next(const std::filesystem::path& draft, const Stored& expected);
  std::vector<std::filesystem::path> drafts() const;
  void keep_room(std::size_t bytes) const;
  std::string draft_prefix() const { return file_.string() + ".draft"; }
  std::filesystem::path spare() const { return file_.string() + ".spare"; }

  std::filesystem::path file_;
  bool keeps_room_;
};

}  // namespace ranpool::membership
