#include "server/downlink/pacer.h"

#include "base/prefetch.h"
#include "protocol/train.h"

namespace ranpool::server {
namespace {

// Of what the link carries in the plain window.
constexpr double kWorthSpreading = 0.4;
// A slot that needs the link for no longer than this leaves as soon as it is encoded. Its bytes are then
// still in the cache, it takes one round, and under TDD it is gone before the uplink's samples come.
constexpr Nanos kLight = kSlotTime / 4;
// So much of it may wait in the switch, if that is at most half of the buffer.
constexpr Nanos kMostQueued = kSlotTime / 10;
// A datagram that is due this soon is not worth another round.
constexpr Nanos kWithThisRound = micros(10);

}  // namespace

Pacer::Pacer(const Parts& parts, const protocol::DownlinkWindows& windows)
    : parts_(parts), windows_(windows) {
  streams_.reserve(2 * parts.sites.all().size() * parts.context.timing.open_slots);
}

void Pacer::add(EncodedSlot encoded) {
  Stream& stream = streams_.emplace_back(Stream{std::move(encoded)});
  for (const MutableBytes train : stream.encoded.trains) stream.bytes += train.size();
  const protocol::Timing& timing = parts_.context.timing;
  const Slot slot = stream.encoded.slot;
  const Nanos start = slot_start(slot);
  // Only a busy link is worth the time that a spread window takes from the standby.
  const protocol::DownlinkWindow spread = windows_.spread(slot);
  const double use = parts_.admission.policy().downlink_use(slot) * static_cast<double>(spread.length) /
                     static_cast<double>(timing.downlink_window);
  const protocol::DownlinkWindow window = use > kWorthSpreading ? spread : windows_.plain();
  // One that is late is sent later, and faster if it must be. Catching up at once would flood the switch.
  stream.from = std::max(start + window.start, parts_.context.now);
  const Nanos before_cover = parts_.before(start + timing.cover_downlink) - stream.from;
  const Nanos most = (start + timing.last_downlink - stream.from) / 2;
  // Past a quarter full, the link has ever less room for that, and what then misses the gate is left blank.
  const auto by_link = static_cast<Nanos>((2 * use - 0.5) * static_cast<double>(window.length));
  stream.length = std::clamp(std::max({before_cover, most, by_link}), Nanos{0}, window.length);
  due_ = kLongAgo;
}

void Pacer::cancel(int site, Slot slot) {
  std::erase_if(streams_, [&](const Stream& stream) {
    return stream.encoded.slot == slot && stream.encoded.site->index == site;
  });
}

void Pacer::hasten(Stream& stream) const {
  const protocol::Context& context = parts_.context;
  const AdmissionPolicy& policy = parts_.admission.policy();
  const Slot slot = stream.encoded.slot;
  const std::optional<Nanos> of_pool = policy.downlink_load(slot);
  stream.is_settled = of_pool || context.now >= stream.from;
  if (!of_pool) return;
  const protocol::Settings& settings = context.settings;
  const auto time_for = [](std::size_t bytes, double gbps) {
    return static_cast<Nanos>(8 * static_cast<double>(bytes) / gbps);
  };
  const Nanos load = std::max(*of_pool, time_for(stream.bytes, settings.site_gbps));
  // It runs into the window of the slot before, and leaves that one its part of the link.
  if (std::max(load, policy.downlink_load(slot - 1).value_or(kSlotTime)) > kLight) return;
  const Nanos queued = std::min(kMostQueued, time_for(settings.switch_buffer_bytes / 2, settings.link_gbps));
  stream.from = std::max(context.now, slot_start(slot - 1) + windows_.plain().start);
  stream.length =
      std::min(stream.length, std::max<Nanos>(load - queued, 0) * kSlotTime / (kSlotTime - kLight));
  stream.due = kLongAgo;
}

bool Pacer::send(Stream& stream) {
  const protocol::Context& context = parts_.context;
  if (!stream.is_settled) hasten(stream);
  awaits_deal_ |= !stream.is_settled;
  const auto must_wait = [&] {
    if (stream.due <= context.now + kWithThisRound) return false;
    due_ = std::min(due_, stream.due);
    return true;
  };
  if (must_wait()) return true;
  Site& site = *stream.encoded.site;
  if (context.now > slot_start(stream.encoded.slot) + context.timing.last_downlink) return false;
  for (MutableBytes& train : stream.encoded.trains) {
    while (!train.empty()) {
      stream.due = stream.from + protocol::next_paced(context.settings, site.index, stream.length,
                                                      stream.bytes_sent, stream.bytes);
      if (must_wait()) return true;
      const MutableBytes datagram = protocol::Train::pop(train);
      prefetch(datagram);
      __builtin_prefetch(train.data());
      stream.bytes_sent += datagram.size() + node::kTagBytes;
      stream.is_settled = true;
      parts_.sites.send(site, datagram, stream.encoded.memory);
    }
  }
  return false;
}

}  // namespace ranpool::server
