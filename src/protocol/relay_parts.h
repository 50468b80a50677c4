#pragma once

#include <list>
#include <map>
#include <vector>

#include "protocol/composer.h"

/// A long datagram leaves in one burst, and is lost with any of its packets. So a block that is relayed again
/// goes in parts of one packet each, which its holder paces and the upper node keeps until it has them all.
namespace ranpool::protocol {

struct RelayPart {
  static constexpr std::uint8_t kType = 110;
  Relay relay;             ///< with the whole block's length
  std::uint16_t step = 0;  ///< the length of every part but the last
  std::uint16_t index = 0;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(relay, step, index, length); }

  std::size_t offset() const { return std::size_t{index} * step; }
  std::size_t count() const { return (std::size_t{relay.length} + step - 1) / step; }
  Bytes of(Bytes block) const {
    return block.subspan(offset(), std::min<std::size_t>(step, block.size() - offset()));
  }
};

/// The parts of one repeat make up for those that another has lost.
class PartJoiner {
 public:
  /// Beyond this, the block that has waited longest for a part is forgotten.
  static constexpr std::size_t kMostBytes = std::size_t{32} << 20;

  /// Whether a block has a place for it.
  static bool is_sound(const RelayPart& part);
  /// Takes a sound part. Returns the block that it completes, and otherwise nothing.
  std::vector<std::uint8_t> add(NodeId holder, const RelayPart& part, Bytes bytes);
  std::size_t bytes() const { return bytes_; }

 private:
  using Name = std::tuple<int, RunId, UserId, Seq, std::uint32_t, std::uint16_t>;
  struct Unfinished {
    Name name;
    std::vector<std::uint8_t> block;
    std::vector<bool> has;
    std::size_t missing = 0;
  };
  using List = std::list<Unfinished>;

  std::vector<std::uint8_t> take(List::iterator one);

  List unfinished_;  ///< by their latest parts
  std::map<Name, List::iterator> by_name_;
  std::size_t bytes_ = 0;
};

}  // namespace ranpool::protocol
