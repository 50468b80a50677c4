#pragma once

#include <optional>

#include "fronthaul/cplane.h"
#include "fronthaul/uplane.h"
#include "protocol/context.h"
#include "protocol/messages.h"

namespace ranpool::protocol {

/// Gathers messages for one receiver into as few datagrams as the link allows. A full one goes at once.
class Outbox {
 public:
  Outbox(Context& context, NodeId to);

  NodeId to() const { return envelope_.to; }
  /// Sends what is waiting first.
  void readdress(NodeId to, NodeId also_to = {});
  bool empty() const { return writer_.empty(); }
  void flush();

  /// Sends what is waiting unless a message of this size still fits.
  void make_room(std::size_t bytes) {
    if (!fits(bytes)) flush();
  }
  bool fits(std::size_t bytes) const { return writer_.room() >= bytes + fronthaul::kEcpriOverheadBytes; }

  /// Adds an entry, and returns where to write the `extra` bytes that follow it.
  template <typename Entry>
  WireWriter add(const Entry& entry, std::size_t extra = 0) {
    const std::size_t size = wire_size<Entry>() + extra;
    make_room(size);
    if (!writer_.is_open(Entry::kType)) writer_.open(Entry::kType);
    WireWriter out = writer_.extend(size);
    out.put(entry);
    return out;
  }
  template <typename Entry>
  void add_with(Entry entry, Bytes bytes) {
    entry.length = static_cast<std::uint16_t>(bytes.size());
    add(entry, bytes.size()).put_bytes(bytes);
  }

  template <typename Entry>
  void add_in(const SlotContext& slot, const Entry& entry) {
    enter(slot, wire_size<Entry>());
    add(entry);
  }
  void add_control(const SlotContext& slot, const fronthaul::Section& section);
  /// Fills the datagram from the stream.
  void add_samples(const SlotContext& slot, fronthaul::UplaneWriter& stream);

 private:
  /// Makes sure that the next `bytes` come after this context in the same datagram.
  void enter(const SlotContext& slot, std::size_t bytes);

  Context& context_;
  node::Envelope envelope_;
  fronthaul::EcpriWriter writer_;
  std::optional<SlotContext> slot_;
};

/// When a paced stream's next datagram is due: its bytes are spread evenly over one slot from `start`.
Nanos next_paced(const Settings& settings, int site, Nanos start, const fronthaul::UplaneWriter& stream);

/// The most that a section takes of the shared link, with its part of every header around it.
std::int64_t link_bytes(const Settings& settings, const fronthaul::Section& section);

}  // namespace ranpool::protocol
