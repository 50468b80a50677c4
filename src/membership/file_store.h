#pragma once

#include "membership/map_store.h"

namespace ranpool::membership {

/// A file, for the nodes that share its folder. Writers lock its folder, and readers need no lock since
/// the file is only ever replaced whole.
class FileStore final : public MapStore {
 public:
  explicit FileStore(const std::filesystem::path& file) : file_(absolute(file)) {}

  std::string name() const override { return file_; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& known, Millis limit, const std::stop_token& stop) override;

 private:
  std::filesystem::path file_;
};

}  // namespace ranpool::membership
