#pragma once

#include "protocol/messages.h"

/// The messages that keep an acknowledged block until the application has it safely, and that let a node
/// catch up after it has lost its state. The rules of messages.h hold for them too.
namespace ranpool::protocol {

/// To a node whose start, `boot`, has a life that is not above one that it has had before. Alone in its
/// datagram.
struct Superseded {
  static constexpr std::uint8_t kType = 120;
  Boot boot = 0;
  Life life = 0;
  constexpr auto fields() { return std::tie(boot, life); }
};

// Between a site and its upper node.

/// Site, from its start until it has been welcomed to all of its places.
struct Join {
  static constexpr std::uint8_t kType = 121;
  Boot upper = 0;              ///< so that a later life of the upper node never acts on a replay
  std::uint32_t attempt = 0;   ///< rises each time that this start begins to join
  node::MapVersion since = 0;  ///< the version that last added it, as far as it knows
  std::uint32_t first = 0;     ///< the first place that it still lacks, counted within the site
  bool fresh = false;          ///< it has lost its users, or never had any
  constexpr auto fields() { return std::tie(upper, attempt, since, first, fresh); }
};

/// Upper node: the servers that may hold the site's blocks, a bit for each.
struct View {
  static constexpr std::uint8_t kType = 134;
  Boot site = 0;
  std::uint32_t number = 0;
  node::MapVersion version = 0;
  node::MapVersion site_since = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(site, number, version, site_since, length); }
};

/// Upper node: where places `first` up to `next` stand, as Place entries. One with no entry is unused.
struct Welcome {
  static constexpr std::uint8_t kType = 122;
  Boot site = 0;
  std::uint32_t attempt = 0;  ///< of the Join that it answers
  std::uint32_t first = 0;
  std::uint32_t next = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(site, attempt, first, next, length); }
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
  Slot slot = 0;
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t mcs = 0;
  std::uint8_t transmission = 0;
  std::uint8_t width = 0;
  constexpr auto fields() { return std::tie(slot, first_prb, prbs, mcs, transmission, width); }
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
  constexpr auto fields() { return std::tie(site, round, wants_masks, length); }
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
  constexpr auto fields() { return std::tie(site, round, served, intact, fenced, length); }
};

struct Held {
  static constexpr Seq kNone = std::numeric_limits<Seq>::max();
  static constexpr Seq kMaskBlocks = 64;
  std::uint16_t index = 0;  ///< in the Census
  Seq first = kNone;
  Seq after = 0;           ///< one more than its highest number of the place
  std::uint64_t mask = 0;  ///< bit n is the block n after the one that was named
  constexpr auto fields() { return std::tie(index, first, after, mask); }
};

/// Upper node: this boot of the server is older than any block of the site that is not safe, and the site has
/// closed a view of this version. Both stay true, and the server keeps them for the upper node's later lives.
struct Vouch {
  static constexpr std::uint8_t kType = 133;
  std::uint16_t site = 0;
  Boot boot = 0;
  node::MapVersion fenced = 0;
  constexpr auto fields() { return std::tie(site, boot, fenced); }
};

}  // namespace ranpool::protocol
