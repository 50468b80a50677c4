#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace ranpool {

/// For right after a file has failed to open. If the host lacked descriptors or memory, the input is not at
/// fault, so this throws what is no InputError.
inline void throw_if_shortage(const std::string& file) {
  if (const int cause = errno; cause == EMFILE || cause == ENFILE || cause == ENOMEM)
    throw std::runtime_error("cannot read " + file + ": " + std::generic_category().message(cause));
}

}  // namespace ranpool
