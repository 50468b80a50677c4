#pragma once

#include <cerrno>
#include <string>
#include <system_error>

/// A host that lacks descriptors or memory says nothing about a file. Code that calls a file wrong, or does
/// without one that it cannot read, first rules that out with these. They throw std::system_error.
namespace ranpool {

inline bool is_shortage(std::error_code error) {
  return error == std::errc::too_many_files_open || error == std::errc::too_many_files_open_in_system ||
         error == std::errc::not_enough_memory;
}

/// Without `error`, it is for right after the file has failed to open.
inline void throw_if_shortage(const std::string& file,
                              std::error_code error = {errno, std::generic_category()}) {
  if (is_shortage(error)) throw std::system_error(error, "cannot read " + file);
}

/// For the handler that has caught `error`.
inline void rethrow_if_shortage(const std::exception& error) {
  const auto* of_system = dynamic_cast<const std::system_error*>(&error);
  if (of_system != nullptr && is_shortage(of_system->code())) throw;
}

}  // namespace ranpool
