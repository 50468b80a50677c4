#pragma once

#include <functional>
#include <vector>

#include "server/storage/held_blocks.h"
#include "server/warrants.h"
#include "spool/spool.h"

namespace ranpool::server {

/// Under AckAfter::kDisk, a server vouches for a block only once its own disk has it. Each such word waits
/// here until then. So a receipt tells of one disk, and an ACK, which follows a receipt, of two.
class DiskGate {
 public:
  struct Word {
    enum class Kind : std::uint8_t {
      kHold,  ///< to the history, so that the checker judges each ACK by the disks
      kReceipt,
      kAck
    };
    Kind kind = Kind::kHold;
    NodeId peer = {};              ///< that gets the receipt, or whose receipt has come
    std::uint32_t peer_epoch = 0;  ///< when it came
    Warrants::Number least = 0;    ///< that came with it
    std::uint64_t digest = 0;      ///< of a hold
  };
  using Say = std::function<void(HeldBlock&, const Word&)>;

  /// The references outlive it. `say` must not call `pass`.
  DiskGate(protocol::Context& context, spool::Spool& spool, HeldBlocks& blocks, Say say);

  bool is_on() const { return is_on_; }
  bool admits(std::int64_t bytes, int waited) { return !is_on_ || spool_.watch().admits(bytes, waited); }
  /// Whether this server may vouch for the block now.
  bool is_open(const HeldBlock& block) { return !is_on_ || spool_.is_synced(block); }
  /// Says the word now or later. It is dropped if the block is freed first.
  void pass(HeldBlock& block, const Word& word);
  /// After the spool's own.
  void on_time();
  /// When to look at the disk again. A write that is seen late counts as slow.
  Nanos next_look() const;

 private:
  struct Waiting {
    protocol::CopyId block;
    Word word;
    Nanos since = 0;
  };

  protocol::Context& context_;
  spool::Spool& spool_;
  HeldBlocks& blocks_;
  const Say say_;
  const bool is_on_;
  std::vector<Waiting> waiting_;
  std::uint64_t writes_seen_ = 0;
  Nanos swept_ = kLongAgo;
};

}  // namespace ranpool::server
