#pragma once

#include "daemon/folder.h"
#include "rig/scenario/scenario.h"

/// A scenario as a deployment: what the rig adds to a daemon's folder.
namespace ranpool::rig {

using daemon::kAddressBookFile;
using daemon::kStateFile;
using daemon::queues_of;

/// Writes FOLDER/pool.yaml, for the programs that know no scenario.
void write_deployment(const std::filesystem::path& folder, const Scenario& scenario);
/// The scenario that a folder was configured from, to be played. Throws InputError, also if pool.yaml has
/// been edited to say something else.
Scenario read_configured(const std::filesystem::path& folder);
/// Brings pool.yaml up to date with that scenario, which may have been edited, or be an earlier release's.
/// Returns whether it had to.
bool refresh_deployment(const std::filesystem::path& folder, const Scenario& scenario);

inline constexpr const char* kFirstUppersFile = "first-uppers";
/// Notes `pool.uppers` in the folder, unless it has a note for this epoch. Throws std::system_error.
void note_uppers(const std::filesystem::path& folder, const Scenario& scenario);
/// The rig's application keeps a site's cursors on its upper node's host, so one that a site is dealt to anew
/// would deliver blocks again. Throws InputError if the count is not the noted one.
void require_first_uppers(const std::filesystem::path& folder, const Scenario& scenario);

/// A planted bug is for `simulate`, `search` and `run`, whose nodes carry only the rig's own data. Throws
/// InputError.
void refuse_planted_bug(const Scenario& scenario);
/// Throws InputError for the events that only the simulator plays.
void refuse_map_events(const Scenario& scenario);

/// Whether any event touches the links inside the office, so that they must cross the switch.
bool events_touch_office(const Scenario& scenario);

}  // namespace ranpool::rig
