#pragma once

#include "daemon/attachment.h"
#include "rig/scenario/scenario.h"
#include "rig/wire/memif_links.h"

namespace ranpool::rig {

/// The wire of a run with this address book.
Wire::Shape wire_shape(const Scenario& scenario, const live::AddressBook& book);
/// Throws InputError if the servers of a run on memif could not name all of their frames.
void check_memif_memory(const Wire& wire, const protocol::Settings& settings);

/// Under `ranpool run` the sites and the switch are on the wire, and with DPDK all nodes are.
class WireAttachment final : public daemon::Attachment {
 public:
  static bool is_for(const daemon::NodeOptions& options, const Scenario& scenario);

  /// The arguments outlive it.
  WireAttachment(const daemon::NodeOptions& options, const Scenario& scenario, const live::AddressBook& book);
  WireAttachment(const WireAttachment&) = delete;
  WireAttachment& operator=(const WireAttachment&) = delete;
  ~WireAttachment() override { close_ports(); }

  const Wire& wire() const { return wire_; }
  /// The switch's, if the servers use memif.
  const MemifLinks* links() const { return links_ ? &*links_ : nullptr; }

 private:
  Ports make_ports(node::Counters& counters) override;

  const daemon::NodeOptions& node_;
  Wire wire_;
  std::optional<MemifLinks> links_;
};

}  // namespace ranpool::rig
