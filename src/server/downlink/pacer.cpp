#include "server/downlink/pacer.h"

#include "base/prefetch.h"
#include "node/task_queue.h"

namespace ranpool::server {
namespace {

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
  stream.encoded_at = parts_.context.now;
  for (const Stream& other : streams_) {
    if (windows_.may_run_on() && other.encoded.site == stream.encoded.site &&
        other.encoded.slot == stream.encoded.slot - 1)
      stream.follows = other.from + other.length;
  }
  due_ = kLongAgo;
}

void Pacer::cancel(int site, Slot slot) {
  std::erase_if(streams_, [&](const Stream& stream) {
    return stream.encoded.slot == slot && stream.encoded.site->index == site;
  });
}

void Pacer::plan(Stream& stream) const {
  const protocol::Context& context = parts_.context;
  const protocol::Timing& timing = context.timing;
  const AdmissionPolicy& policy = parts_.admission.policy();
  const Slot slot = stream.encoded.slot;
  const Nanos start = slot_start(slot);
  const protocol::Settings& settings = context.settings;
  const auto time_for = [](std::size_t bytes, double gbps) {
    return static_cast<Nanos>(8 * static_cast<double>(bytes) / gbps);
  };
  const std::optional<Nanos> of_pool = policy.downlink_load(slot);
  const Nanos load = std::max(of_pool.value_or(kSlotTime),
                              time_for(stream.bytes + stream.encoded.others_bytes, settings.site_gbps));
  const protocol::DownlinkWindow window = policy.downlink_window(slot).value_or(windows_.plain());
  // A window that starts late may be too short for a port or for the site's own link.
  const Nanos length = std::max(window.length, std::min(load, timing.downlink_window));
  // If the site's last slot was late, the link is still full of it. This one waits as long as it safely can.
  const Nanos its_turn = std::min(stream.follows, start + windows_.latest() - length);
  // One that is late is sent later, and faster if it must be. Catching up at once would flood the switch.
  stream.from = std::max({start + window.start, stream.encoded_at, its_turn});
  const Nanos before_cover = parts_.before(start + timing.cover_downlink) - stream.from;
  const Nanos most = (start + timing.last_downlink - stream.from) / 2;
  // Past a quarter full, the link has ever less room for that, and what then misses the gate is left blank.
  const auto by_link =
      static_cast<Nanos>((2 * policy.downlink_use(slot) - 0.5) * static_cast<double>(length));
  stream.length = std::clamp(std::max({before_cover, most, by_link}), Nanos{0}, length);
  stream.due = kLongAgo;
  stream.is_settled = of_pool || context.now >= stream.from;

  // A light one runs into the window of the slot before, and leaves that one its part of the link.
  if (std::max(load, policy.downlink_load(slot - 1).value_or(kSlotTime)) > kLight ||
      policy.downlink_window(slot - 1) != windows_.plain())
    return;
  const Nanos queued = std::min(kMostQueued, time_for(settings.switch_buffer_bytes / 2, settings.link_gbps));
  stream.from = std::max(context.now, slot_start(slot - 1) + windows_.plain().start);
  stream.length =
      std::min(stream.length, std::max<Nanos>(load - queued, 0) * kSlotTime / (kSlotTime - kLight));
}

bool Pacer::send(Stream& stream) {
  const protocol::Context& context = parts_.context;
  if (!stream.is_settled) plan(stream);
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
    if (!train.empty() && std::exchange(stream.train, &train) != &train)
      stream.is_large = context.host.has_couriers() && is_sent_by_jobs(context.cores, std::ssize(train));
    std::uint8_t* first = train.data();
    while (!train.empty()) {
      stream.due = stream.from + protocol::next_paced(context.settings, site.index, stream.length,
                                                      stream.bytes_sent, stream.bytes);
      if (must_wait()) break;
      const MutableBytes datagram = protocol::Train::pop(train);
      __builtin_prefetch(train.data());
      stream.bytes_sent += datagram.size() + node::kTagBytes;
      stream.is_settled = true;
      if (!stream.is_large) {
        prefetch(datagram);
        parts_.sites.send(site, datagram, stream.encoded.memory);
      } else if (std::cmp_greater_equal(train.data() - first, SendJob::kMostBytes)) {
        hand_off(stream, first, train);
      }
    }
    if (stream.is_large) hand_off(stream, first, train);
    if (!train.empty()) return true;
  }
  // The standby is told only of what has left.
  return stream.jobs > 0;
}

void Pacer::hand_off(Stream& stream, std::uint8_t*& first, MutableBytes rest) {
  MutableBytes datagrams(std::exchange(first, rest.data()), rest.data());
  auto job = datagrams.empty() ? Arena::Ptr<SendJob>() : parts_.jobs.make<SendJob>();
  Site& site = *stream.encoded.site;
  if (!job) {
    // The shard needs no memory to send them, and the standby will be told that they have left.
    while (!datagrams.empty())
      parts_.sites.send(site, protocol::Train::pop(datagrams), stream.encoded.memory);
    return;
  }
  const protocol::Context& context = parts_.context;
  job->kind = ServerJob::Kind::kSend;
  job->envelope = context.envelope(NodeId::site(site.index));
  job->datagrams = datagrams;
  job->memory = stream.encoded.memory;
  // So that any core takes it.
  job->by_table = node::TaskQueue::kSmallJob;
  ++stream.jobs;
  parts_.jobs.submit(std::move(job), site.lane, context.now,
                     slot_start(stream.encoded.slot) + context.timing.last_downlink);
}

void Pacer::on_job_done(const SendJob& job) {
  parts_.admission.on_sending(job.spent);
  parts_.context.count(node::Counter::datagrams_out, job.sent);
  parts_.context.count(node::Counter::bytes_out, job.sent > 0 ? std::ssize(job.datagrams) : 0);
  for (Stream& stream : streams_) {
    if (stream.encoded.memory.data() == job.memory.data() && --stream.jobs == 0) due_ = kLongAgo;
  }
}

}  // namespace ranpool::server
