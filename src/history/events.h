#pragma once

#include "base/ids.h"
#include "base/time.h"

/// What nodes record about a run. Times are on the recording node's clock.
namespace ranpool::history {

/// How an uplink attempt ended. All but kAcked are a NACK to the device.
enum class End : std::uint8_t { kAcked, kFailed, kRefused, kMissed };

/// Site: one transmission of one block ended.
struct Attempt {
  Slot slot = 0;
  UserId user = 0;
  Seq seq = 0;
  std::uint64_t digest = 0;
  End end = End::kMissed;
  Nanos t = 0;                  ///< arrival of the verdict that stood; the deadline if there was none
  Nanos samples_sent = kNever;  ///< when its last sample left the radio unit
  NodeId server;                ///< whose grant the radio unit followed
  Nanos created = 0;            ///< when the block's oldest data arrived in the device
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  std::uint8_t transmission = 0;
  bool first_offer = false;      ///< the block had never been planned before
  bool first_try = false;        ///< no earlier attempt of the block had failed
  bool gives_up = false;         ///< it failed, and the MAC will never plan the block again
  std::uint8_t more_layers = 0;  ///< beyond the first

  int layers() const { return 1 + more_layers; }
  bool held_back = false;      ///< it had waited for the site's credit, which counts as one refusal
  Nanos stretch = 0;           ///< as in ru::Outcome. Releases before 0.7.1 have 0
  bool is_unanswered = false;  ///< its site refused it, since no server had answered by the slot's end
};

/// Server: it has the block in memory, and keeps it until the upper layers confirm it.
struct Hold {
  UserId user = 0;
  Seq seq = 0;
  std::uint64_t digest = 0;
  Nanos t = 0;
};

/// Server: it sends the attempt's ACK. With the Holds, this shows two copies before the ACK on no clock.
struct Acknowledge {
  Slot slot = 0;
  UserId user = 0;
  Seq seq = 0;
  NodeId heard_from;  ///< a server whose copy or receipt of the block had arrived, or nobody
};

/// A site sends the report of this slot, or its upper node receives it. All that the site recorded before
/// comes before all that the upper node records after, whatever their clocks say.
struct Report {
  std::uint16_t site = 0;
  std::uint16_t boot = 0;  ///< the low bits of the site's
  Slot slot = 0;
  Report() = default;
  Report(NodeId of, Boot its_boot, Slot its_slot)
      : site(static_cast<std::uint16_t>(of.index())),
        boot(static_cast<std::uint16_t>(its_boot)),
        slot(its_slot) {}
  auto operator<=>(const Report&) const = default;
};

/// Server: it queued an attempt that another server had admitted.
struct Takeover {
  Slot slot = 0;
  UserId user = 0;
  Nanos t = 0;
};

/// Server: it queued a retransmission, with `held` of the `wanted` earlier transmissions to combine.
struct Combine {
  Slot slot = 0;
  UserId user = 0;
  Seq seq = 0;
  std::uint8_t wanted = 0;
  std::uint8_t held = 0;
};

/// A digest of all the entries of a site's ledger. Each of the application's calls is recorded with the one
/// that it leads to, and each start with the one that it finds. That shows which calls a crash, a reboot or a
/// restore has taken back, whatever the application is. Releases before 0.7.0 have 0.
using LedgerDigest = std::uint64_t;

/// Upper layers: the application has the block.
struct Deliver {
  UserId user = 0;
  Seq seq = 0;
  std::uint64_t digest = 0;
  Nanos t = 0;
  bool in_doubt = false;  ///< nobody can vouch for its ACK, and the application was told so
  LedgerDigest ledger = 0;
  std::uint8_t snr = 0;  ///< the receiver's, in half dB above -64. 0 is not known

  double snr_db() const { return snr / 2.0 - 64; }
};

/// Upper layers: the application has the block, out of order.
struct Recovered {
  UserId user = 0;
  Seq seq = 0;
  std::uint64_t digest = 0;
  Nanos t = 0;
  bool in_doubt = false;
  bool may_repeat = false;
  LedgerDigest ledger = 0;
};

/// Upper layers: the site's ledger has changed in another way, or a life has found it so.
struct Noted {
  std::uint16_t site = 0;
  Nanos t = 0;
  bool is_found = false;  ///< calls since the ledger was last like this have been taken back
  LedgerDigest ledger = 0;
};

/// Upper layers: the blocks from `seq` up to but not including `next` are named to the application as
/// missing.
struct Gap {
  UserId user = 0;
  Seq seq = 0;
  Seq next = 0;
  Nanos t = 0;
  bool is_given_up = false;  ///< it was told that none of them was acknowledged
  LedgerDigest ledger = 0;
};

/// Upper layers, before 0.7.0: after a reboot, the application's cursor of this place went back to `seq`.
/// Deliveries, gaps and ends from there on are repeats, and count once.
struct Rewind {
  UserId user = 0;
  Seq seq = 0;
  Nanos t = 0;
};

/// Site: it starts without its devices' state and its kept samples.
struct Forgot {
  Nanos t = 0;
};

/// A step in a user's end.
struct Ending {
  enum class Step : std::uint8_t {
    kLeft,       ///< site: the user has gone, and `seq` is its last mark
    kDismissed,  ///< site: the same, because the site was removed
    kOrphaned,   ///< upper layers: its site is removed and silent, so they wait for no more marks
    kEnded,  ///< upper layers: the application has been told. `seq` follows the last that this life passed
    /// Upper layers, before 0.7.0: the user has a cursor of its own, at `seq`, and its place goes on with the
    /// next generation. For a user that was set aside before, it is as a Rewind.
    kSetAside
  };
  UserId user = 0;
  Seq seq = 0;
  Step step = Step::kLeft;
  Nanos t = 0;
  bool is_unsettled = false;  ///< of kEnded: it was told that the user may have had more blocks
  LedgerDigest ledger = 0;
};

/// Upper layers: one downlink block was handed in. Its bytes are `fill_payload(payload_seed)`. A carrier's
/// blocks of one slot are recorded together, before they are sent.
struct Submit {
  Slot slot = 0;
  UserId user = 0;
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  std::uint64_t payload_seed = 0;
  /// No seed stands for an outside program's bytes, so `payload_seed` is the block's `phy::digest`.
  bool digested = false;
  /// Releases before 0.7.0 have 0. Their blocks have one layer, and their digests are of compressed symbols.
  std::uint8_t layers = 1;
  std::uint32_t bytes = 0;  ///< or 0 for as many as the PRBs, the MCS and the layers give
  /// It is not the slot's first block. That goes without saying for one that starts above the last.
  bool follows = false;
  bool is_15_khz = false;  ///< the carrier's spacing may have been changed since
};

/// Site: a downlink slot went on the air.
struct Air {
  Slot slot = 0;
  CarrierId carrier = 0;
  std::uint64_t digest = 0;
};

/// The rig's upper layers: they were asked for this slot's downlink, whether or not they had any.
struct Asked {
  /// In place of a slot: this life records each one.
  static constexpr Slot kFromNowOn = -1;
  Slot slot = 0;
};

/// Upper layers that share their storage: from this slot on, they are asked for each of the site's downlink
/// slots, or no longer. A life begins with no site.
struct Served {
  Slot slot = 0;
  std::uint16_t site = 0;
  bool begins = false;
};

/// Any node's runtime: it ran over 250 us behind its schedule during this time.
struct Late {
  static constexpr int kSitesEach = 64;

  Nanos from = 0;
  Nanos to = 0;
  /// The switch's: a bit for each site from `first_site` on whose packets it held up. With none it may have
  /// been any site's, as with packets between servers, and in releases before 0.7.1.
  std::uint64_t sites = 0;
  std::uint16_t first_site = 0;
  bool is_uplink = false;  ///< the packets came from those sites
};

/// Where one node's events go. One thread at a time calls it, and no call allocates. In service none blocks.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void record(const Attempt& event) = 0;
  virtual void record(const Hold& event) = 0;
  virtual void record(const Acknowledge& event) = 0;
  virtual void record(const Report& event) = 0;
  virtual void record(const Takeover& event) = 0;
  virtual void record(const Combine& event) = 0;
  virtual void record(const Deliver& event) = 0;
  virtual void record(const Recovered& event) = 0;
  virtual void record(const Noted& event) = 0;
  virtual void record(const Gap& event) = 0;
  virtual void record(const Rewind& event) = 0;
  virtual void record(const Forgot& event) = 0;
  virtual void record(const Ending& event) = 0;
  virtual void record(const Submit& event) = 0;
  virtual void record(const Asked& event) = 0;
  virtual void record(const Served& event) = 0;
  virtual void record(const Air& event) = 0;
  virtual void record(const Late& event) = 0;

  /// Events recorded by all of this node's lives. A crash leaves an event either whole and counted or
  /// absent, so state that survives the crash can tell whether its last event was recorded.
  virtual std::uint64_t count() const = 0;
};

}  // namespace ranpool::history
