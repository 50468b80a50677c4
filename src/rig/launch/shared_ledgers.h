#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "daemon/node_options.h"
#include "protocol/settings.h"
#include "upper/application.h"

namespace ranpool::rig {

/// The folder in which all upper nodes keep the reference application's ledgers, as one of them finds it.
class SharedLedgers {
 public:
  /// Nothing unless it is an upper node, started by hand from a folder that has one.
  static std::optional<SharedLedgers> find(const daemon::NodeOptions& options,
                                           const protocol::Settings& settings);

  const std::shared_ptr<upper::Application>& storage() const { return storage_; }
  /// Whether a site that is dealt to the node had no log there.
  bool lacks_any() const { return !lacking_.empty(); }
  /// Begins those logs with the ledgers that the node has kept for itself.
  void carry_over(upper::Application& own) const;

 private:
  SharedLedgers(std::filesystem::path folder, const protocol::Settings& settings, int upper);

  std::filesystem::path folder_;
  std::shared_ptr<upper::Application> storage_;
  std::vector<int> lacking_;
};

}  // namespace ranpool::rig
