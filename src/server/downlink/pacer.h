#pragma once

#include <vector>

#include "protocol/downlink_windows.h"
#include "server/parts.h"

namespace ranpool::server {

/// One site's slot, as its jobs have written it.
struct EncodedSlot {
  Site* site = nullptr;
  Slot slot = 0;
  ArenaArray<MutableBytes> trains;  ///< as protocol::Train::finish returns them
  Buffer memory;                    ///< which they lie in
};

/// Sends encoded slots to their sites, no faster than the links can take them.
class Pacer {
 public:
  /// `windows` outlives it.
  Pacer(const Parts& parts, const protocol::DownlinkWindows& windows);

  void add(EncodedSlot encoded);
  void cancel(int site, Slot slot);
  /// Sends what is due, and calls `visit(site, slot)` for each slot that has no more to send. Returns when to
  /// call again.
  template <typename Visit>
  Nanos on_time(Visit&& visit) {
    if (parts_.context.now < due_ && !awaits_deal_) return due_;
    due_ = kNever;
    awaits_deal_ = false;
    std::erase_if(streams_, [&](Stream& stream) {
      if (send(stream)) return false;
      visit(stream.encoded.site->index, stream.encoded.slot);
      return true;
    });
    return due_;
  }

 private:
  struct Stream {
    EncodedSlot encoded;
    std::size_t bytes = 0;
    std::size_t bytes_sent = 0;
    Nanos from = 0;
    Nanos length = 0;
    Nanos due = kLongAgo;
    bool is_settled = false;  ///< `from` and `length` change no more
  };

  void hasten(Stream& stream) const;
  /// Returns whether there is more.
  bool send(Stream& stream);

  Parts parts_;
  const protocol::DownlinkWindows& windows_;
  std::vector<Stream> streams_;
  Nanos due_ = kNever;
  bool awaits_deal_ = false;  ///< some stream may go sooner once the dealer has said how full the link is
};

}  // namespace ranpool::server
