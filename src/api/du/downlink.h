#pragma once

#include "api/du/open_pdus.h"
#include "ru/fapi.h"
#include "upper/application.h"

namespace ranpool::du {

/// A DU's PDSCHs, on their way out through the upper node and back through the site. The calls take turns.
class Downlink {
 public:
  struct Block : OpenPdu<PdschResult> {
    /// It copies, so it is made before the caller's turn.
    Block(const PdschPdu& pdu, const std::uint8_t* block);

    phy::Pdsch pdsch;
    std::vector<std::uint8_t> bytes;
    std::optional<std::size_t> index;  ///< in its slot's submission
  };

  explicit Downlink(const Layout& layout)
      : layout_(layout),
        open_(layout, Direction::kDownlink),
        submitted_(layout.cells.size(), slot_at(kLongAgo)) {}

  void add(const std::shared_ptr<Block>& block, Nanos now);
  /// As upper::Sender::downlink and fapi::Site::transmit.
  std::span<const upper::DownlinkBlock> submit(CarrierId carrier, Slot tick);
  void on_encoded(CarrierId carrier, Slot tick, std::span<const fapi::PdschPdu> pdus);
  /// These two are as OpenPdus's.
  Nanos next_answer() const { return open_.next_answer(); }
  void take(Nanos now, std::vector<PdschResult>& answers) {
    open_.take(now, [&](const auto& block) { answers.push_back(std::move(block->result)); });
  }

 private:
  const Layout& layout_;
  OpenPdus<Block> open_;
  std::vector<Slot> submitted_;  ///< by cell
  std::vector<upper::DownlinkBlock> submission_;
  std::vector<std::shared_ptr<Block>> lent_;  ///< what that points into
};

}  // namespace ranpool::du
