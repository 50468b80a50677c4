#include "server/downlink/submitted_blocks.h"

#include "base/prefetch.h"
#include "node/seal.h"
#include "protocol/pdsch_wire.h"

namespace ranpool::server {
namespace {
// A core waits at once if it asks for much more.
constexpr std::size_t kFetchedBytes = 1024;
// The envelope, and the first tags.
constexpr std::size_t kHeadBytes = 128;
}  // namespace

bool SubmittedBlocks::add(protocol::Context& context, const node::Datagram& datagram,
                          const protocol::SubmissionPart& part, node::Parcel parcel) {
  if (parts_.empty()) {
    parts_ = {context.arena, part.count};
    missing_ = part.count;
  }
  if (part.count != parts_.size() || part.index >= part.count || parts_[part.index].memory ||
      parcel.bytes.empty() || bytes_ + parcel.bytes.size() > protocol::kMaxSubmissionBytes)
    return false;
  Slice kept = context.keep(datagram, parcel.bytes);
  if (!kept) return false;
  parcel.bytes = kept.bytes;
  parts_[part.index] = {parcel, std::move(kept.memory)};
  bytes_ += parcel.bytes.size();
  return --missing_ == 0;
}

void SubmittedBlocks::fetch() const {
  const node::Parcel& first = parts_[0].parcel;
  if (first.unchecked != nullptr) prefetch(first.unchecked, kHeadBytes);
  prefetch(first.bytes.first(std::min(first.bytes.size(), kFetchedBytes)));
}

Bytes SubmittedBlocks::read(node::Sealer* sealer, std::uint8_t* room) const {
  std::uint8_t* to = parts_.size() > 1 ? room : nullptr;
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    const node::Parcel& parcel = parts_[index].parcel;
    const node::Parcel next = index + 1 < parts_.size() ? parts_[index + 1].parcel : node::Parcel{};
    if (next.unchecked != nullptr) prefetch(next.unchecked, kHeadBytes);
    if (parcel.unchecked != nullptr) {
      if (!sealer->is_genuine(parcel, {to, next.bytes})) return {};
    } else if (to != nullptr) {
      copy_bytes(parcel.bytes, to);
    }
    if (to != nullptr) to += parcel.bytes.size();
  }
  return to != nullptr ? Bytes(room, bytes_) : parts_[0].parcel.bytes;
}

}  // namespace ranpool::server
