#pragma once

#include <filesystem>
#include <functional>

namespace ranpool {

/// While it lives, it stands before each of this process's `pread` and `fdatasync`. Make it before the
/// threads that call those.
class FaultyStorage {
 public:
  enum class Call : std::uint8_t { kRead, kSync };
  /// It may block. It returns the errno that the call is to fail with, or 0.
  using Fault = std::function<int(Call, const std::filesystem::path&)>;

  explicit FaultyStorage(Fault fault);
  FaultyStorage(const FaultyStorage&) = delete;
  FaultyStorage& operator=(const FaultyStorage&) = delete;
  ~FaultyStorage();

 private:
  Fault fault_;
};

}  // namespace ranpool
