#pragma once

#include <fmt/core.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/messages.h"

/// The simulator's second pair of ends, for schedules in which one node runs twice or goes back in time. A
/// history cannot tell such stories, so these ends report to one record that no fault touches.
namespace ranpool::rig::witness {

/// A block by its bytes. Two devices may give one number to different bytes.
struct Name {
  UserId user = 0;
  Seq seq = 0;
  std::uint64_t digest = 0;
  auto operator<=>(const Name&) const = default;
  std::string text() const {
    return fmt::format("place {}, generation {}, block {}", user, generation_of(seq), count_of(seq));
  }
};

/// One site's memory, from when it is made or put back until it is lost.
struct Spell {
  bool is_lost = false;  ///< with the third copies in it
};

struct Ack {
  RunId run = 0;
  Nanos at = 0;
  std::shared_ptr<const Spell> spell;
};

struct Breach {
  std::string what;  ///< with no figures
  std::string where;
};

struct Record {
  void breach(std::string what, const Name& block) { breaches.push_back({std::move(what), block.text()}); }

  std::set<Name> sent;
  std::multimap<Name, Ack> acked;
  std::set<Name> synced;  ///< by any application, even if it was restored since
  std::set<std::tuple<RunId, UserId, Seq>> confirmed;
  std::map<Boot, RunId> runs;   ///< of each start of a site, by its latest plan
  std::vector<Nanos> last_ack;  ///< by site
  std::set<Name> accepted;      ///< acknowledged and missing when the operator accepted their site's page
  std::set<int> with_gaps;      ///< the sites
  bool has_traffic = true;

  std::set<Name> late;
  std::set<Name> after_settled_end;
  std::set<Name> repeated;
  std::uint64_t in_doubt = 0;
  std::vector<Breach> breaches;
};

}  // namespace ranpool::rig::witness
