#pragma once

#include "launch/wire/wire_port.h"

namespace ranpool::rig {

/// One queue of a server on the wire, which costs the server what a card would. A frame that comes is lent
/// where it lies, unread and in no cache, as after DMA. One that leaves is copied once, as into an mbuf.
class CardPort final : public RingPort {
 public:
  CardPort(const Wire& wire, NodeId server, int queue, node::Counters& counters, live::WallNanos nap,
           bool prefault);

  std::span<const live::Received> receive() override;
  bool dates_arrivals() const override { return false; }

 private:
  /// As live::DpdkQueue has it. Beyond that the node copies what it needs.
  static constexpr std::size_t kMaxLent = 1024;

  struct alignas(64) Loan {
    std::array<std::uint8_t, Buffer::kHeaderBytes> header;
  };

  void add_frame(Bytes headers, Bytes rest) override;
  /// The frame stays as it is until the last copy of that goes.
  Buffer lend(std::size_t segment);
  static void take_back(void* loan, void* port);

  Segments segments_;
  std::vector<Loan> loans_;
  std::vector<std::uint16_t> segment_of_;  ///< by loan
  std::vector<std::uint16_t> unused_;      ///< loans
  std::vector<std::uint16_t> lent_;        ///< by segment: how many of its frames
  std::vector<Buffer> received_;
  live::Burst burst_;
};

}  // namespace ranpool::rig
