#pragma once

#include "protocol/ledger_messages.h"

/// The messages by which an upper node learns whether the ledger that it has read is a backup. They begin
/// datagrams of their own. They change nothing at a server or a site, so they pass between any two starts.
namespace ranpool::protocol {

/// Upper node: which copies did that reader of the ledger have you free, of the site's places from `first`
/// on? They are counted within the site. The site is asked the same of its third copies, whoever wrote.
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

/// Site: a BlockId follows for each place up to `next` that has moved. Its user has that generation, and the
/// site has been told that all of its earlier blocks are safe.
struct FreedSamples {
  static constexpr std::uint8_t kType = 212;
  AskFreed asked;
  RunId run = 0;
  Warrant::Number warrant = 0;
  bool has_users = false;  ///< that a ledger gave it
  bool has_age = false;    ///< as in RunStart
  std::uint32_t next = 0;
  Unserved unserved = {};
  std::uint16_t length = 0;
  constexpr auto fields() {
    return std::tie(asked, run, warrant, has_users, has_age, next, unserved, length);
  }
};

}  // namespace ranpool::protocol
