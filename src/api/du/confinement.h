#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "base/error.h"
#include "protocol/settings.h"

namespace ranpool::membership {
class MapStore;
}

namespace ranpool::du {

/// Checks that the DU's host cannot act for other nodes, by the master key or by the map's store. Revoking
/// its key would then not shut it out. A host that also runs a server has both anyway.
class Confinement {
 public:
  struct CanWrite : InputError {
    using InputError::InputError;
  };

  /// Throws InputError if it can. A store that is away is left for later.
  Confinement(const std::filesystem::path& folder, const protocol::Settings& settings, int site);

  /// Asks the store until it has once denied a write. Throws CanWrite if it allows one, and another
  /// std::runtime_error while it is away.
  void require(const std::stop_token& stop);

 private:
  std::shared_ptr<membership::MapStore> unchecked_;
};

}  // namespace ranpool::du
