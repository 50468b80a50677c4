#pragma once

#include "live/system.h"
#include "node/node.h"
#include "rig/scenario/scenario.h"
#include "rig/witness/record.h"

namespace ranpool::rig::witness {

/// All that a site's host keeps through a crash: the node's memory, and its MAC's users.
class SiteMemory {
 public:
  struct OpenBlock {
    Seq seq = 0;
    std::uint64_t payload = 0;  ///< the seed of its bytes
    std::uint8_t transmission = 0;
    bool is_on_air = false;
  };

  explicit SiteMemory(const protocol::Settings& settings);
  /// As a snapshot of the host has it.
  SiteMemory(const SiteMemory& other);
  SiteMemory& operator=(const SiteMemory&) = delete;
  ~SiteMemory() { spell->is_lost |= !has_handed_over; }

  MutableBytes bytes() const { return pages_.bytes(); }
  bool has_open_blocks() const;

  std::vector<std::vector<OpenBlock>> places;
  bool has_run = false;
  bool has_handed_over = false;  ///< its node has said that nothing needs it any more
  std::shared_ptr<Spell> spell = std::make_shared<Spell>();

 private:
  live::Mapping pages_;
};

/// One life of the shipped FapiMac and radio unit. The devices draw their bytes afresh, so two lives from one
/// memory give the same numbers to different blocks. The arguments outlive it.
std::unique_ptr<node::Node> make_site(const Scenario& scenario, int index, node::Host& host,
                                      SiteMemory& memory, Record& record);

}  // namespace ranpool::rig::witness
