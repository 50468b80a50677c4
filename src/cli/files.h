#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdio>
#include <memory>
#include <string>
#include <system_error>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

/// The inputs and outputs of `ranpool codec`.
namespace ranpool::cli {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

inline std::string cannot(std::string_view verb, const std::string& path) {
  return fmt::format("cannot {} {}: {}", verb, path, std::generic_category().message(errno));
}

/// Stops one byte past `limit`, so that an endless input is an error too.
template <typename Byte>
std::vector<Byte> read_file(const std::string& path, std::size_t limit) {
  const File file(std::fopen(path.c_str(), "rb"), std::fclose);
  if (!file) throw InputError(cannot("read", path));
  std::vector<Byte> bytes(limit + 1);
  bytes.resize(std::fread(bytes.data(), 1, bytes.size(), file.get()));
  if (std::ferror(file.get()) != 0) throw InputError(cannot("read", path));
  return bytes;
}

inline void write_file(const std::string& path, Bytes bytes) {
  const File file(std::fopen(path.c_str(), "wb"), std::fclose);
  if (!file) throw InputError(cannot("write", path));
  if (std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size() ||
      std::fflush(file.get()) != 0) {
    throw std::runtime_error(cannot("write", path));
  }
}

}  // namespace ranpool::cli
