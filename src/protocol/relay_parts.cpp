#include "protocol/relay_parts.h"

namespace ranpool::protocol {
namespace {
// Below that of the least MTU that IPv4 allows. It bounds what is kept beside the bytes.
constexpr std::size_t kLeastStep = 256;
}  // namespace

bool PartJoiner::is_sound(const RelayPart& part) {
  const std::size_t whole = part.relay.length;
  return part.step >= kLeastStep && part.step < whole && whole <= kMaxEntryBytes && part.offset() < whole &&
         part.length == std::min<std::size_t>(part.step, whole - part.offset());
}

std::vector<std::uint8_t> PartJoiner::take(List::iterator one) {
  std::vector<std::uint8_t> block = std::move(one->block);
  bytes_ -= block.size();
  by_name_.erase(one->name);
  unfinished_.erase(one);
  return block;
}

std::vector<std::uint8_t> PartJoiner::add(NodeId holder, const RelayPart& part, Bytes bytes) {
  const Relay& relay = part.relay;
  const Name name{holder.index(),  relay.block.run, relay.block.user,
                  relay.block.seq, relay.length,    part.step};
  const auto [entry, is_new] = by_name_.try_emplace(name);
  if (is_new) {
    for (bytes_ += relay.length; bytes_ > kMostBytes;) take(unfinished_.begin());
    entry->second = unfinished_.insert(unfinished_.end(), {name, std::vector<std::uint8_t>(relay.length),
                                                           std::vector<bool>(part.count()), part.count()});
  }
  const auto one = entry->second;
  unfinished_.splice(unfinished_.end(), unfinished_, one);
  if (one->has[part.index]) return {};
  one->has[part.index] = true;
  copy_bytes(bytes, one->block.data() + part.offset());
  if (--one->missing > 0) return {};
  return take(one);
}

}  // namespace ranpool::protocol
