#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "phy/pdsch.h"

namespace ranpool::upper {

/// A downlink block and how it is sent: in the short form, of PRBs, an MCS and layers, or as a whole PDU.
struct DownlinkBlock {
  UserId user = 0;  ///< a place of the carrier. With a whole PDU it only labels the block in the history
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  Bytes bytes;  ///< as long as the transport block
  std::uint8_t layers = 1;
  /// If set, the fields of the short form are not read.
  const phy::Pdsch* pdsch = nullptr;

  phy::ShortPdsch short_form() const { return {user, first_prb, prbs, mcs, layers}; }
};

/// One of the users that take a place in turn.
struct User {
  UserId place = 0;
  Generation generation = 0;
  bool operator==(const User&) const = default;
};

/// An uplink block and how it was received, as in FAPI's RX_Data.indication.
struct Block {
  UserId user = 0;  ///< a place. `generation_of(seq)` tells its users apart
  Seq seq = 0;
  Bytes bytes;    ///< valid during the call. The last 8 are the check, already verified
  Slot slot = 0;  ///< of a transmission that was decoded
  /// Of that transmission, to 0.5 dB. NaN for a block that was read back from a spool or decoded again.
  float snr_db = 0;
  RunId run = 0;     ///< of the site, that sent it
  RunId origin = 0;  ///< in which its user attached. A late block may be of another user with this generation
};

/// What is known of a late block.
struct Flags {
  bool in_doubt = false;    ///< nobody can vouch for its ACK, so its device may have been told that it failed
  bool may_repeat = false;  ///< the application may have had these very bytes under this number
  bool operator==(const Flags&) const = default;
};

/// One user's blocks from `seq` up to `next`.
struct Range {
  UserId user = 0;
  Seq seq = 0;
  Seq next = 0;
  bool operator==(const Range&) const = default;
};

/// One line of a site's ledger. The application saves it in place of the site's last one with that key, and
/// need not understand it. The value has a checksum.
struct Entry {
  std::uint32_t site = 0;
  std::uint32_t key = 0;  ///< below Application::most_entries. Low keys are used first
  std::array<std::uint8_t, 56> value = {};
  /// An empty one may be forgotten together with the one that it replaces.
  bool is_empty() const { return value[0] == 0; }
  bool operator==(const Entry&) const = default;
};

/// The downlink's side of the upper layers, which need not be saved.
class Sender {
 public:
  virtual ~Sender() = default;

  /// The place's downlink goes to this user from now on, so send none that was meant for another. Said for
  /// each place after a start, and whenever its user changes. Earlier users' blocks and ends may still come.
  virtual void attached(const User& /*user*/) {}
  /// The carrier's downlink blocks for the slot, of which no two share a PRB in a symbol. Valid until the
  /// next call. Asked `downlink_lead_slots` ahead, once for each of this node's carriers. Slots only go up,
  /// and are skipped after a stall. Only even ones name a slot of a carrier at 15 kHz.
  virtual std::span<const DownlinkBlock> downlink(CarrierId carrier, Slot slot) = 0;
  /// Whether `downlink` is asked for a TDD pattern's special slots too. Its PDUs must then keep to the
  /// symbols that are downlink, which the pool does not know.
  virtual bool uses_special_slots() const { return false; }
  /// What `downlink` returned cannot be sent, so the slot is blank. The reason names the block and its field.
  virtual void downlink_rejected(CarrierId /*carrier*/, Slot /*slot*/, std::string_view /*reason*/) {}
  /// Asked at start. Knowing this soon costs two datagrams a site every 4 ms, and not every 8.
  virtual bool wants_blank_slots() const { return false; }
  /// The slot had blocks, and did not go on the air. It is said within 5 ms. If the site does not answer
  /// within 32 ms or before this node stops, or stalled in the middle of airing it, it is said anyway, and
  /// is not certain. Nor is the word of another process of the site than the slot was meant for.
  virtual void downlink_blank(CarrierId /*carrier*/, Slot /*slot*/, bool /*is_certain*/) {}
  /// The site has moved to another upper node. Nothing more is said or asked of it, unless it comes back.
  virtual void release(int /*site*/) {}
};

/// What the upper layers implement. DurableApplication does all but the downlink for you.
///
/// Each call that has an Entry must be saved together with it, or not at all, and calls must reach the disk
/// in their order. A call has a default only if leaving it alone can lose nothing and hide no loss.
class Application : public Sender {
 public:
  static constexpr std::size_t kEntriesAsNeeded = SIZE_MAX;

  /// From now on the site's storage takes no write of an earlier claimant, and none of this one once another
  /// has claimed it or it has been restored. A claimant that finds out throws ReplacedError, or says
  /// `has_lost` if it shares its storage.
  virtual void claim(int site) = 0;
  /// Whether every upper node's application reads and writes the same storage, with a claim for each site.
  /// Only then do sites move between nodes. Any site may then be claimed at any time, and again, so `claim`
  /// and `ledger` must not block. Asked at start.
  virtual bool shares_storage() const { return false; }
  /// Whether this one's last claim of the site is void. Asked after each `unsynced`, which must go on
  /// counting a call that was not saved until this is true, or the site is claimed again or released, and no
  /// longer. Throw here if only this site's storage has failed: the node then leaves the site to the others,
  /// and tries again later. It ends only if that was the last of its own sites, and it has no other.
  virtual bool has_lost(int /*site*/) { return false; }
  /// The site's entries, all synced, in any order. Asked after `claim`, once a slot until there is an answer.
  virtual std::optional<std::vector<Entry>> ledger(int site) = 0;
  /// The map's store has shown that the site is this node's, and that its ledger is the latest or adopted.
  /// Until then the start may be refused, so undo and replay nothing: only `note` is called. Asked once a
  /// slot after each claim, until the application is ready for the site's blocks.
  virtual bool resume(int /*site*/) { return true; }
  /// How many entries a site may have. Asked at start. A ledger forgets no block, so it grows: by up to two
  /// entries for each busy place when its site restarts, and one for each block that comes in doubt or late.
  /// Beyond half of a fixed number the node raises a ticket. At all of it the run throws, and loses nothing.
  virtual std::size_t most_entries() const { return kEntriesAsNeeded; }

  /// The user's next block. Its device has had it acknowledged, and it comes in order and exactly once.
  virtual void deliver(const Block& block, const Entry& entry, Nanos now) = 0;
  /// The same for an intact block whose ACK nobody can vouch for, because its site has gone.
  virtual void deliver_in_doubt(const Block& block, const Entry& entry, Nanos now) = 0;
  /// An intact block that has turned up after its user's stream had passed its number, or ended.
  virtual void recovered(const Block& block, Flags flags, const Entry& entry, Nanos now) = 0;
  /// Neither the site nor any server that answers has these blocks, and the stream goes on after them. Any
  /// that turns up is `recovered`.
  virtual void gap(const Range& range, const Entry& entry, Nanos now) = 0;
  /// A gap that is no loss: the site's MAC gave these blocks up, and none of them was acknowledged.
  virtual void given_up(const Range& range, const Entry& entry, Nanos now) { gap(range, entry, now); }
  /// The user has ended, and nothing more of it is delivered, though blocks may be `recovered`. It may have
  /// sent none. Unless it `is_settled`, it may have had more acknowledged blocks than anybody knows of.
  virtual void end(const User& user, bool is_settled, const Entry& entry, Nanos now) = 0;
  /// Any other change of the ledger. Sync it promptly even if nothing else is to be synced, since a start
  /// waits.
  virtual void note(const Entry& entry, Nanos now) = 0;
  /// How many of the latest calls with an Entry would be lost with the application's host. The pool keeps
  /// what they need until they are no longer counted here. Asked once a slot.
  virtual std::size_t unsynced(Nanos now) = 0;
  /// The same for one site's calls, as of the last `unsynced`. With it, a site whose sync hangs holds up no
  /// other. Answer always, for any site, or never.
  virtual std::optional<std::size_t> unsynced_of(int /*site*/) { return std::nullopt; }
};

}  // namespace ranpool::upper
