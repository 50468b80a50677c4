#pragma once

#include "protocol/messages.h"

/// The messages by which a server learns whether the sites' rolls have followed its coming or going. The
/// rules of messages.h hold for them too.
namespace ranpool::protocol {

/// Server, to a site's upper node: does the site hold a roll that has this server? It asks the site too, if
/// that node cannot tell.
struct RollQuestion {
  static constexpr std::uint8_t kType = 183;
  std::uint16_t site = 0;
  std::uint32_t boot = 0;   ///< as `boot_tag`
  std::uint32_t round = 0;  ///< a later one of that boot takes this one back
  /// It has handed all on. So the site is to get a roll that lacks it, and the question is whether it has.
  bool is_leaving = false;
  constexpr auto fields() { return std::tie(site, boot, round, is_leaving); }
  bool operator==(const RollQuestion&) const = default;
};

struct RollAnswer {
  static constexpr std::uint8_t kType = 184;
  enum class Word : std::uint8_t {
    kYes,  ///< or it takes no ACK before it has had a new roll
    kNotYet,
    kUnheard,  ///< the upper node has no word from the site
  };
  RollQuestion asked;
  Word word = Word::kYes;
  constexpr auto fields() { return std::tie(asked, word); }
};

}  // namespace ranpool::protocol
