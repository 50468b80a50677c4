#pragma once

#include "live/burst.h"
#include "live/ethernet.h"
#include "node/counters.h"
#include "rig/wire/wire.h"

namespace ranpool::rig {

/// One queue of a server on the wire, which costs the server what a card would. A frame that comes is lent
/// where it lies, unread and in no cache, as after DMA. One that leaves is copied once, as into an mbuf.
class CardPort final : public live::EthernetPort {
 public:
  /// `wire` and `counters` outlive it. A thread that waits sleeps for `nap` and looks again.
  CardPort(const Wire& wire, NodeId server, int queue, node::Counters& counters, live::WallNanos nap,
           bool prefault);

  std::span<const live::Received> receive() override;
  bool has_more() const override { return has_more_; }
  bool dates_arrivals() const override { return false; }
  void flush() override;
  void wait(live::WallNanos limit) override { live::sleep_for(std::min(limit, nap_)); }
  void discard() override;

 private:
  static constexpr std::size_t kBurst = 32;
  /// As live::DpdkQueue has it. Beyond that the node copies what it needs.
  static constexpr std::size_t kMaxLent = 1024;

  struct alignas(64) Loan {
    std::array<std::uint8_t, Buffer::kHeaderBytes> header;
  };

  CardPort(const Wire& wire, const Wire::Queue& queue, int index, node::Counters& counters,
           live::WallNanos nap, bool prefault);
  void add_frame(Bytes headers, Bytes rest) override;
  /// The frame stays as it is until the last copy of that goes.
  Buffer lend(std::size_t segment);
  static void take_back(void* loan, void* port);

  const Wire* wire_;
  node::Counters* counters_;
  live::WallNanos nap_;
  Ring incoming_;
  Ring outgoing_;
  FrameStore store_;
  Segments segments_;
  std::size_t reader_;
  std::vector<Loan> loans_;
  std::vector<std::uint16_t> segment_of_;  ///< by loan
  std::vector<std::uint16_t> unused_;      ///< loans
  std::vector<std::uint16_t> lent_;        ///< by segment: how many of its frames
  std::array<Frame, kBurst> frames_;
  std::vector<Buffer> received_;
  live::Burst burst_;
  bool has_more_ = false;
  std::vector<Frame> unsent_;
};

}  // namespace ranpool::rig
