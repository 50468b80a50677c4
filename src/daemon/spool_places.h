#pragma once

#include "daemon/spool_folder.h"

/// A disk that is not mounted yet, a wrong one, or a --spool that was left out, looks like an empty spool. So
/// a node that is started by hand notes each place where it may have left files, in DIR/NODE.spools.
namespace ranpool::daemon {

inline constexpr const char* kSpoolPlacesExtension = ".spools";

struct SpoolClaim {
  std::string trouble;  ///< for the log
  /// Keeps the note true, while the disk refuses it or the spool's disk is swapped.
  std::jthread noting;
};

/// Notes the disk's folder, and tells the disk what is amiss. Throws InputError for an upper node, which must
/// not start without its cursors.
SpoolClaim claim_spool_place(const NodeOptions& options, const config::Deployment& deployment,
                             live::FileDisk::Options& disk);
/// The trouble that it would find. It writes nothing.
std::string describe_spool_places(const NodeOptions& options, const config::Deployment& deployment);

/// For one who leaves files for a stopped server. The first throws InputError if the server is known to look
/// elsewhere. After the second, a start that looks elsewhere tells of them.
void require_usual_spool_place(const NodeOptions& options, std::int64_t epoch);
void note_spool_place(const NodeOptions& options, std::int64_t epoch);

}  // namespace ranpool::daemon
