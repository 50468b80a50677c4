#pragma once

#include <rte_mbuf.h>

#include "base/spin_lock.h"
#include "live/burst.h"
#include "live/dpdk/intake.h"

namespace ranpool::live {

/// A started device. It lasts as long as the process.
struct DpdkDevice {
  std::uint16_t id = 0;
  std::shared_ptr<void> claim;  ///< until the last copy goes, no other life may start it again
  rte_mempool* pool = nullptr;
  /// Null where each queue gets its own frames and no others, as under `ranpool run`.
  std::shared_ptr<DpdkIntake> intake;
};

/// One receive queue and one transmit queue of a device.
class DpdkQueue final : public EthernetPort {
 public:
  static constexpr int kBurst = DpdkIntake::kBurst;
  /// Frames that a node and the readers may have at one time. Beyond that the node copies what it needs.
  static constexpr int kMaxLent = 1024;

  DpdkQueue(DpdkDevice device, int queue, const DpdkOptions& options, node::Counters& counters);
  DpdkQueue(const DpdkQueue&) = delete;
  DpdkQueue& operator=(const DpdkQueue&) = delete;
  ~DpdkQueue() override;

  std::span<const Received> receive() override;
  bool has_more() const override { return has_more_; }
  bool dates_arrivals() const override { return false; }
  std::unique_ptr<PortReader> make_reader() override;
  void flush() override;
  void wait(WallNanos limit) override;
  void discard() override;

 private:
  class Reader;

  void add_frame(Bytes headers, Bytes rest) override;
  /// Adds a burst to both, and returns whether more may wait. Any thread may call it.
  bool take(std::vector<Buffer>& frames, Burst& burst, bool lends);
  /// Frees those that the node has not kept.
  void let_go(std::vector<Buffer>& frames);
  /// Null if the pool is empty.
  rte_mbuf* take_spare();
  bool can_lend() const { return frames_held_ + kBurst <= kMaxLent; }

  DpdkDevice device_;
  std::uint16_t queue_;
  WallNanos nap_;
  node::Counters* counters_;
  int frames_held_ = 0;  ///< by the node, and a burst for each reader
  SpinLock receiving_;
  std::vector<Buffer> received_;
  Burst burst_;
  bool has_more_ = false;
  std::array<rte_mbuf*, kBurst> unsent_{};
  std::uint16_t unsent_count_ = 0;
  rte_mbuf* spare_ = nullptr;  ///< for the next frame
};

}  // namespace ranpool::live
