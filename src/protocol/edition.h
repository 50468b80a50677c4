#pragma once

#include <functional>
#include <utility>

#include "protocol/placement.h"

namespace ranpool::protocol {

/// One version of the configuration, as a process gives it to its running nodes. It never changes, and lasts
/// as long as the process.
struct Edition {
  /// `last` are the settings that the process has had so far.
  Edition(Settings applied, const Settings& last, std::vector<std::string> names = {});
  Edition(const Edition&) = delete;
  Edition& operator=(const Edition&) = delete;

  /// What a MAC or an application must keep to.
  const Settings exact;
  /// The same with each carrier at its widest in this process's life, since a peer may not have narrowed it
  /// yet. A width is only a limit, and changes the meaning of no message.
  const Settings widest;
  const Placement placement;
  const std::vector<std::string> site_names;
};

/// Tells a MAC or an application of other sites or carriers, on its own thread.
using TellProgram = std::function<void(const Edition&)>;

/// Whether these sites, which both have, have the same carriers in both.
bool have_same_carriers(const Settings& one, const Settings& other, int first_site, int end_site);

/// Holds an edition back from a program, until the servers have had time to read it too. One that has not
/// would refuse a whole plan for one block on a new or wider carrier.
class HeldEdition {
 public:
  void hold(const Edition& edition, bool changes_carriers);
  /// Once a slot. Returns the edition once, when it is due.
  const Edition* tick() { return slots_left_-- > 0 ? nullptr : std::exchange(edition_, nullptr); }

 private:
  const Edition* edition_ = nullptr;
  Slot slots_left_ = 0;
};

}  // namespace ranpool::protocol
