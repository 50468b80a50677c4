#pragma once

#include <memory>

#include "phy/pdsch_digest.h"
#include "rig/traffic/model_demand.h"
#include "upper/endpoint.h"

namespace ranpool::rig {

/// The traffic model's downlink blocks for the sites that one upper node has. Data that waits is lost with
/// the node.
class DownlinkSource final : private Grid {
 public:
  /// The arguments outlive it.
  DownlinkSource(const Scenario& scenario, int upper, history::Recorder& history);
  DownlinkSource(const DownlinkSource&) = delete;
  DownlinkSource& operator=(const DownlinkSource&) = delete;

  /// As Application::downlink, for a slot within the traffic. Records a Submit for each block.
  std::span<const upper::DownlinkBlock> blocks(CarrierId carrier, Slot slot);

 private:
  struct Site {
    Channel channel;
    SiteTraffic model;
    std::vector<ModelDemand::Backlog> backlogs = {};
    std::vector<ModelDemand> demands = {};  ///< by carrier
    bool has_begun = false;
  };

  /// Made when it is first needed.
  Site& site_at(int index);
  int free_prbs() const override;
  // A demand offers each user once a slot.
  bool accepts(UserId /*user*/) const override { return true; }
  void pass_over(UserId /*user*/) override {}
  void place(const NewBlock& block) override;
  const phy::Pdsch& add_whole_pdu(const upper::DownlinkBlock& block, Random random);

  const Scenario& scenario_;
  history::Recorder& history_;
  UndoLog::State log_state_{};
  UndoLog log_;
  std::vector<double> loads_;
  std::vector<std::unique_ptr<Site>> sites_;
  Slot asked_ = history::Asked::kFromNowOn;
  /// A history has no room for a whole PDU, so its digest is worked out here.
  std::optional<phy::SecondEncoder> encoder_;

  // The slot being made.
  std::vector<phy::Pdsch> pdschs_;
  std::vector<upper::DownlinkBlock> blocks_;
  std::vector<std::uint8_t> bytes_;
  Slot slot_ = 0;
  int prbs_ = 0;
  int next_prb_ = 0;
  std::size_t next_byte_ = 0;
};

}  // namespace ranpool::rig
