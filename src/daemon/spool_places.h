#pragma once

#include "daemon/spool_folder.h"

/// A disk that is not mounted yet, or a --spool that was left out, looks like an empty spool. So a node that
/// is started by hand notes each place where it may have left files, in DIR/NODE.spools.
namespace ranpool::daemon {

inline constexpr const char* kSpoolPlacesExtension = ".spools";

/// Notes the disk's folder, and tells the disk what is amiss. Returns the same for the log, or nothing.
/// Throws InputError for an upper node, which must not start without its cursors.
std::string claim_spool_place(const NodeOptions& options, const config::Deployment& deployment,
                              live::FileDisk::Options& disk);
/// What that would return. It writes nothing.
std::string describe_spool_places(const NodeOptions& options, const config::Deployment& deployment);

}  // namespace ranpool::daemon
