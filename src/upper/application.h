#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ranpool::upper {

struct DownlinkBlock {
  UserId user = 0;
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  Bytes bytes;  ///< as long as the transport block of these PRBs and this MCS
};

/// How a block was received, as in FAPI's RX_Data.indication.
struct RxData {
  UserId user = 0;
  Seq seq = 0;
  Slot slot = 0;  ///< of a transmission that was decoded
  /// Of that transmission, to 0.5 dB. NaN for a block that was read back from a spool or decoded again.
  float snr_db = 0;
};

/// The size of the longest record that `Application::save_map` gets.
constexpr std::size_t most_map_bytes(int servers, int sites) {
  return 256 + 32 * static_cast<std::size_t>(servers + sites);
}

/// What the upper layers implement. A UserId is a place, and `generation_of(seq)` tells its users apart.
/// A call has a default only if leaving it alone can lose nothing and hide no loss.
class Application {
 public:
  virtual ~Application() = default;

  /// The place's first block that the application does not have safely. Asked at start. A block comes
  /// exactly once if the application saves this together with the block.
  virtual Seq cursor(UserId user) const = 0;
  /// Just before each `deliver` or `deliver_in_doubt`.
  virtual void rx_data_indication(const RxData& /*rx*/) {}
  /// The user's next block, which its device has had acknowledged. Its last 8 bytes are the check, already
  /// verified.
  virtual void deliver(UserId user, Seq seq, Bytes block, Nanos now) = 0;
  /// The same for an intact block whose ACK nobody can vouch for, because its site has gone. Its device may
  /// have been told that it failed.
  virtual void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) = 0;
  /// No copy is left of the user's blocks from `seq` up to `next`, and its stream goes on there. Save `next`
  /// as the cursor. If that is `last_seq_of` the user, nobody knows how many there were, if any.
  virtual void gap(UserId user, Seq seq, Seq next, Nanos now) = 0;
  /// A gap that is no loss: the site's MAC gave these blocks up, and none of them was acknowledged.
  virtual void given_up(UserId user, Seq seq, Seq next, Nanos now) { gap(user, seq, next, now); }
  /// The place's user has ended, and no more of its blocks will come. It may have sent none. This is said
  /// exactly once if the application saves `next` as the place's cursor together with dropping the user.
  virtual void end(UserId user, Seq next, Nanos now) = 0;
  /// How many users of one place the application can have set aside at once. Without room, a site that has
  /// rebooted gets no new users while its old ones wait for silent servers.
  virtual std::size_t most_aside() const = 0;
  /// The place's user has gone, but may have blocks left on servers that are silent. Send it no more
  /// downlink. Save `seq` as that user's own cursor, together with `next` as the place's. Its blocks, gaps
  /// and end still come, in order, among later users', and move only its own cursor. The end's `next` is then
  /// one generation after its own.
  virtual void set_aside(UserId user, Seq seq, Seq next, Nanos now) = 0;
  /// The cursors of the place's users that are set aside and have not ended. Asked at start.
  virtual std::vector<Seq> cursors_aside(UserId user) const = 0;
  /// How many of the latest deliveries, gaps, ends and settings aside would be lost with the application's
  /// host. The pool keeps what they need until they are no longer counted here. Asked once a slot.
  virtual std::size_t unsynced(Nanos now) = 0;
  /// Save this record of the pool and its map in place of the last, and no later than any cursor that moves
  /// after it. Sync it promptly, even if nothing else is to be synced: no site is served by a map until then.
  /// It has `most_map_bytes` at most, and changes only with the map, as a site first joins, once if a gap
  /// cannot be told to the servers, or as its orphans come and go. It does not count in `unsynced`.
  virtual void save_map(Bytes record) = 0;
  /// The last record that would survive the application's host, or none. Valid until the next call. Asked at
  /// start, and once a slot until it is the one that was saved last.
  virtual Bytes synced_map() = 0;
  /// The carrier's downlink blocks for the slot, in PRB order without overlap. Valid until the next call.
  /// Asked `downlink_lead_slots` ahead, once for each of this node's carriers. Slots only go up, and are
  /// skipped after a stall.
  virtual std::span<const DownlinkBlock> downlink(CarrierId carrier, Slot slot) = 0;
  /// What `downlink` returned cannot be sent, so the slot is blank.
  virtual void downlink_rejected(CarrierId /*carrier*/, Slot /*slot*/, std::string_view /*reason*/) {}
  /// Asked at start. Knowing this soon costs two datagrams a site every 4 ms, and not every 8.
  virtual bool wants_blank_slots() const { return false; }
  /// The slot had blocks, and did not go on the air. It is said within 5 ms. If the site does not answer
  /// within 32 ms or before this node stops, or stalled in the middle of airing it, it is said anyway, and
  /// is not certain.
  virtual void downlink_blank(CarrierId /*carrier*/, Slot /*slot*/, bool /*is_certain*/) {}
};

}  // namespace ranpool::upper
