#pragma once

#include "protocol/messages.h"

/// The messages by which an upper node learns whether the ledger that it has read is a backup. They begin
/// datagrams of their own. They change nothing at a server, so they pass between any two starts.
namespace ranpool::protocol {

/// Upper node: which copies did that reader of the ledger have you free, of the site's places from `first`
/// on? They are counted within the site.
struct AskFreed {
  static constexpr std::uint8_t kType = 210;
  std::uint16_t site = 0;
  Boot asker = 0;  ///< both as protocol::reader_of
  Boot writer = 0;
  std::uint32_t first = 0;
  constexpr auto fields() { return std::tie(site, asker, writer, first); }
};

/// Server: a CopyId follows for the highest and the last of each run, on the places up to `next`.
struct FreedCopies {
  static constexpr std::uint8_t kType = 211;
  static constexpr std::size_t kEnough = 256;  ///< it stops at the first place after that many
  AskFreed asked;
  std::uint32_t next = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(asked, next, length); }
};

}  // namespace ranpool::protocol
