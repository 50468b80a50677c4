#pragma once

#include "membership/map_store.h"

namespace ranpool::membership {

/// A file, for the nodes that share its folder. Writers lock its folder, and replace the file whole.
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
  void write(const std::string& text) const;
  void keep_room(std::size_t bytes) const;
  /// Writes the spare in place, and has the two trade names.
  void write_in_kept_room(const std::string& text) const;
  std::filesystem::path spare() const { return file_.string() + ".spare"; }

  std::filesystem::path file_;
  bool keeps_room_;
};

}  // namespace ranpool::membership
