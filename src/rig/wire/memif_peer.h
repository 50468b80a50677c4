#pragma once

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "rig/wire/memif_link.h"

namespace ranpool::rig {

/// The other end of every server's memif device. It takes the memory that each life of each server shares,
/// hands that on to the switch, and then only keeps the connection open.
///
/// It runs in the launcher, which outlives all nodes. So no node ever sees a link go down, and none can learn
/// of another's death by it. Nor does DPDK ever unmap its rings under a polling thread, as it would on a
/// disconnection.
class MemifPeer {
 public:
  /// In the run's folder. It has a socket for each server and one for the switch, which only its owner can
  /// reach.
  static constexpr const char* kFolder = "memif";

  MemifPeer(const Wire& wire, const std::filesystem::path& run_folder);
  MemifPeer(const MemifPeer&) = delete;
  MemifPeer& operator=(const MemifPeer&) = delete;
  ~MemifPeer();

  /// What a server starts DPDK with. `folder` is kFolder, and stays open until it has.
  static std::vector<std::string> arguments(const live::Descriptor& folder, NodeId server, int log2_ring_size,
                                            int megabytes);

 private:
  struct Door {
    live::Descriptor listener;
    live::Descriptor connection{-1};
  };
  struct Link {
    Door door;
    MemifLayout layout;
    std::vector<live::Descriptor> files = {};       ///< none while the server is dead
    std::vector<live::Descriptor> unfinished = {};  ///< those of a handshake that is under way
  };

  Door open_door(NodeId node) const;
  void run(const std::stop_token& stop);
  /// To one message of the driver. False at the connection's end.
  bool answer(Link& link);
  void tell_switch(const Link& link);

  std::filesystem::path folder_;
  Door switch_;
  int unanswered_ = 0;  ///< of what the switch has been told
  std::vector<Link> links_;
  std::jthread thread_;
};

}  // namespace ranpool::rig
