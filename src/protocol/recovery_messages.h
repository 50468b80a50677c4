#pragma once

#include "node/progress.h"
#include "protocol/messages.h"

/// The messages that keep an acknowledged block until the application has it safely, and that let a node
/// catch up after it has lost its state. The rules of messages.h hold for them too.
namespace ranpool::protocol {

/// To a node whose start, `boot`, the sender does not take for the present one. Alone in its datagram.
struct Superseded {
  static constexpr std::uint8_t kType = 120;
  Boot boot = 0;
  Latest latest = {};
  std::uint32_t round = 0;  ///< for an Alive to echo
  constexpr auto fields() { return std::tie(boot, latest, round); }
};

/// The answer of a start that has not been replaced: it is running now, and has the address. Alone in its
/// datagram.
struct Alive {
  static constexpr std::uint8_t kType = 135;
  Boot asker = 0;
  std::uint32_t round = 0;
  Life lineage = 0;
  constexpr auto fields() { return std::tie(asker, round, lineage); }
};

/// A server or an upper node, to another: which starts do you know?
struct Inquiry {
  static constexpr std::uint8_t kType = 140;
  Boot boot = 0;
  bool is_new = false;  ///< it wants to hear of sites too, and a Recognition
  constexpr auto fields() { return std::tie(boot, is_new); }
};

/// Answers that, or goes before a Holding.
struct Acquaintance {
  static constexpr std::uint8_t kType = 141;
  NodeId node;
  Latest latest = {};
  constexpr auto fields() { return std::tie(node, latest); }
};

/// After those: the sender takes this start of the asker for the present one, and will remember it.
struct Recognition {
  static constexpr std::uint8_t kType = 142;
  Boot boot = 0;
  constexpr auto fields() { return std::tie(boot); }
};

/// A node that has heard nobody for this long may have been replaced or removed meanwhile.
inline constexpr Nanos kCutOff = millis(100);

// Between a site and its upper node.

/// Upper node, once servers have recognised it. It reads nothing else of a site until it has a Recognition,
/// since a site may outlast a power cut in which all the servers that knew of a replacement are off.
struct Introduction {
  static constexpr std::uint8_t kType = 144;
  Life lineage = 0;
  bool is_new = false;  ///< this start began that lineage, so it is the replacement whatever its clock says
  constexpr auto fields() { return std::tie(lineage, is_new); }
};

/// Site, in place of that Recognition: it has met a later lineage.
struct Outranked {
  static constexpr std::uint8_t kType = 145;
  Boot upper = 0;
  constexpr auto fields() { return std::tie(upper); }
};

/// Site, from its start until it has been welcomed to all of its places.
struct Join {
  static constexpr std::uint8_t kType = 121;
  Boot upper = 0;              ///< so that a later life of the upper node never acts on a replay
  std::uint32_t attempt = 0;   ///< rises each time that this start begins to join
  node::MapVersion since = 0;  ///< the version that last added it, as far as it knows
  std::uint32_t first = 0;     ///< the first place that it still lacks, counted within the site
  bool fresh = false;          ///< it has lost its users, or never had any
  bool resumes = false;        ///< this start has been welcomed before, so its memory is no old copy
  constexpr auto fields() { return std::tie(upper, attempt, since, first, fresh, resumes); }
};

/// Upper node: the servers that may hold the site's blocks, a bit for each.
struct View {
  static constexpr std::uint8_t kType = 134;
  Boot site = 0;
  std::uint32_t number = 0;
  node::MapVersion version = 0;
  node::MapVersion site_since = 0;
  std::uint16_t length = 0;
  bool is_drained = false;  ///< the site is
  constexpr auto fields() { return std::tie(site, number, version, site_since, is_drained, length); }
};

/// Upper node: where places `first` up to `next` stand, as Place entries. One with no entry is unused.
struct Welcome {
  static constexpr std::uint8_t kType = 122;
  Boot site = 0;
  std::uint32_t attempt = 0;  ///< of the Join that it answers
  std::uint32_t first = 0;
  std::uint32_t next = 0;
  std::uint16_t length = 0;
  bool has_orphans = false;  ///< blocks of the site's earlier users may still come
  bool is_vouched = false;   ///< a number beyond the Disowned was used, so the site's memory is old
  Nanos orphaned = 0;        ///< when the site's users last became orphans, which moves the places on; or 0
  Boot earlier = 0;          ///< the site's last start before this one, as far as the upper node knows
  Nanos renewed = 0;         ///< the last `orphaned` that was for a start with no memory
  std::uint64_t generations = 0;  ///< as in the furthest Progress that a server has been told
  constexpr auto fields() {
    return std::tie(site, attempt, first, next, has_orphans, is_vouched, orphaned, earlier, renewed,
                    generations, length);
  }
};

/// Upper node: the orphans that this attempt's Welcome told of have ended, and the application has synced
/// that.
struct Settled {
  static constexpr std::uint8_t kType = 137;
  Boot site = 0;
  std::uint32_t attempt = 0;
  constexpr auto fields() { return std::tie(site, attempt); }
};

struct Place {
  BlockId safe;   ///< as in Safe
  Seq mark = 0;   ///< the furthest that the upper node knows the place to have been acknowledged
  Seq after = 0;  ///< one more than the highest number that it has seen on a block
  constexpr auto fields() { return std::tie(safe, mark, after); }
};

/// Upper node: the application has synced all of the user's blocks below `seq`.
struct Safe {
  static constexpr std::uint8_t kType = 123;
  BlockId block;
  constexpr auto fields() { return std::tie(block); }
};

/// Site: its user was ended under it, and this block was acknowledged but never called safe. The upper node
/// echoes it.
struct Overtaken {
  static constexpr std::uint8_t kType = 136;
  Boot upper = 0;
  BlockId block;
  constexpr auto fields() { return std::tie(upper, block); }
};

/// Site: a Welcome called the user's blocks below `seq` safe, and it has never sent that many. It stays out
/// until a Welcome has other cursors, or is vouched for.
struct Disowned {
  static constexpr std::uint8_t kType = 139;
  Boot upper = 0;
  BlockId safe;
  Seq after = 0;  ///< one more than the highest number that it knows itself to have used
  constexpr auto fields() { return std::tie(upper, safe, after); }
};

/// Upper node: it lacks block `seq + n`, which is below the mark, for each bit n.
struct Want {
  static constexpr std::uint8_t kType = 124;
  BlockId block;
  std::uint64_t missing = 0;
  constexpr auto fields() { return std::tie(block, missing); }
};

/// Site: it has no samples of the blocks from `seq` up to `next`.
struct Gone {
  static constexpr std::uint8_t kType = 125;
  BlockId block;
  Seq next = 0;
  constexpr auto fields() { return std::tie(block, next); }
};

// Between a site and a server, for decoding an acknowledged block again.

/// One attempt as a radio unit keeps it. A block's *record* is each of these and its samples, oldest first.
struct KeptAttempt {
  /// The widest block has 35 code blocks, and a slow server decodes one an attempt.
  static constexpr std::size_t kMostPerBlock = 48;
  static constexpr std::size_t kMostRecordBytes = std::size_t{16} << 20;
  static constexpr std::uint8_t kDecoded = 255;
  Slot slot = 0;
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  std::uint8_t transmission = 0;
  std::uint8_t width = 0;
  /// The decoded block follows in place of samples, and is the whole record.
  bool is_decoded() const { return width == kDecoded; }
  constexpr auto fields() { return std::tie(slot, first_prb, prbs, mcs, transmission, width); }
};

/// Server: a part of a block that has passed, but only with attempts that the site has dropped. It is
/// acknowledged once the site keeps it whole, and so plans it with no KeptFrom.
struct DecodedPart {
  static constexpr std::uint8_t kType = 150;
  /// Of all parts but the last. One fits the smallest MTU.
  static constexpr std::size_t kBytes = 1024;
  BlockId block;
  std::uint8_t index = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(block, index, length); }
};

/// Site: the upper node wants this block.
struct Recall {
  static constexpr std::uint8_t kType = 126;
  BlockId block;
  std::uint8_t failures = 0;  ///< so far. The messages that follow repeat it, so that a try fails only once
  constexpr auto fields() { return std::tie(block, failures); }
};

/// Server: it does not hold the block, and needs the record.
struct Pull {
  static constexpr std::uint8_t kType = 127;
  BlockId block;
  std::uint8_t failures = 0;
  constexpr auto fields() { return std::tie(block, failures); }
};

/// Site: it asks its owner to admit this many bytes of records in one slot. The owner echoes what it grants.
struct RecordBytes {
  static constexpr std::uint8_t kType = 132;
  std::uint32_t bytes = 0;
  Slot slot = 0;  ///< of the plan that the grant goes with, so that it is spent only once
  constexpr auto fields() { return std::tie(bytes, slot); }
};

/// Site: a part of a record.
struct RecordPart {
  static constexpr std::uint8_t kType = 128;
  /// Of all parts but the last. One fits the smallest MTU.
  static constexpr std::size_t kBytes = 1024;
  BlockId block;
  std::uint32_t total = 0;
  std::uint32_t index = 0;
  std::uint8_t failures = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(block, total, index, failures, length); }
};

/// Server: no combination of the record's attempts decodes.
struct Undecodable {
  static constexpr std::uint8_t kType = 129;
  BlockId block;
  std::uint8_t failures = 0;
  constexpr auto fields() { return std::tie(block, failures); }
};

// Between an upper node and a server, for proving that no copy is left.

/// Upper node: what do you hold of each of these places, from these blocks on? They are BlockId entries.
struct Census {
  static constexpr std::uint8_t kType = 130;
  static constexpr std::size_t kMostBlocks = 256;
  std::uint16_t site = 0;
  std::uint64_t round = 0;
  bool wants_masks = false;
  std::uint16_t length = 0;
  node::MapVersion removed = 0;  ///< as in Vouch. The answer waits until no ACK can come of an older view
  Latest site_start = {};        ///< whoever answers acknowledges nothing more to an earlier one
  constexpr auto fields() { return std::tie(site, round, wants_masks, removed, site_start, length); }
};

/// Server: a Held entry for each of those places of which it holds anything.
struct Holding {
  static constexpr std::uint8_t kType = 131;
  std::uint16_t site = 0;
  std::uint64_t round = 0;
  bool served = false;  ///< this life has held a block of the site
  bool intact = false;  ///< it has had a Vouch
  node::MapVersion fenced = 0;
  std::uint16_t length = 0;
  bool unread = false;           ///< it may have more in a spool that it could not read
  bool was_cut_off = false;      ///< since that Vouch
  node::MapVersion newest = 0;   ///< of any map that it has heard of
  node::Progress progress = {};  ///< the furthest that any Vouch has told it of
  node::MapVersion emptied = 0;
  constexpr auto fields() {
    return std::tie(site, round, served, intact, unread, was_cut_off, fenced, emptied, newest, progress,
                    length);
  }
};

struct Held {
  static constexpr Seq kNone = std::numeric_limits<Seq>::max();
  static constexpr Seq kMaskBlocks = 64;
  std::uint16_t index = 0;  ///< in the Census
  Seq first = kNone;
  Seq after = 0;           ///< one more than its highest number of the place
  std::uint64_t mask = 0;  ///< bit n is the block n after the one that was named
  Seq synced = 0;          ///< one more than the highest number of the place that was confirmed to it
  bool is_first_hand =
      false;  ///< this life took part in that highest block's ACK. A spool's may be long delivered
  bool is_passed = false;  ///< a Passing has told it of a cursor as far as the block that was named
  constexpr auto fields() { return std::tie(index, first, after, mask, synced, is_first_hand, is_passed); }
};

/// Upper node: the place's cursor is about to pass given-up blocks, up to this one. No block shows that, and
/// a later life must tell it from a cursor that is too high. The server echoes it.
struct Passing {
  static constexpr std::uint8_t kType = 143;
  Boot upper = 0;
  BlockId next;
  constexpr auto fields() { return std::tie(upper, next); }
};

/// Upper node: this boot of the server is older than any block of the site that is not safe, and the site has
/// closed a view of version `fenced`. The server keeps both for the upper node's later lives.
struct Vouch {
  static constexpr std::uint8_t kType = 133;
  std::uint16_t site = 0;
  Boot boot = 0;  ///< or none
  node::MapVersion fenced = 0;
  node::MapVersion saved = 0;    ///< by the upper node
  node::MapVersion removed = 0;  ///< the site's users from before this version are ended, and get no ACK
  node::Progress progress = {};  ///< of the application
  node::MapVersion emptied = 0;  ///< of the last view that the servers closed for the site. It is kept too
  constexpr auto fields() { return std::tie(site, boot, fenced, emptied, saved, removed, progress); }
  bool operator==(const Vouch&) const = default;
};

}  // namespace ranpool::protocol
