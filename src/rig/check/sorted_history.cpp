#include "rig/check/sorted_history.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "rig/check/event_range.h"
#include "rig/check/mistyped_lives.h"
#include "rig/check/parallel.h"

namespace ranpool::rig {
namespace {

constexpr std::size_t kChunkBytes = 60'000;

template <typename Event>
constexpr NodeKind recorded_by([[maybe_unused]] const Event& event) {
  if constexpr (kIsOneOf<Event, history::Ending>) {
    return event.step < history::Ending::Step::kOrphaned ? NodeKind::kSite : NodeKind::kUpper;
  }
  if (kIsOneOf<Event, history::StoredAttempt, history::Air>) return NodeKind::kSite;
  return kIsOneOf<Event, history::Deliver, history::Recovered, history::Gap, history::Rewind, history::Submit>
             ? NodeKind::kUpper
             : NodeKind::kServer;
}

}  // namespace

void reject_event(NodeId node) {
  throw InputError("the history of " + node.name() +
                   " has an event that is impossible in this scenario: it is damaged, or of another run");
}

bool NodeNotes::late_during(Nanos from, Nanos to) const {
  const auto span = std::ranges::lower_bound(late, from, {}, &history::Late::to);
  return span != late.end() && span->from <= to;
}

SortedHistory::SortedHistory(const protocol::Settings& settings, std::span<const history::Stream> streams,
                             int threads, std::size_t memory_bytes)
    : carriers_(settings.carriers()),
      sites_(settings.sites),
      switch_delays_(settings.sites),
      memory_left_(memory_bytes) {
  std::vector<const history::Stream*> longest_first;
  for (const history::Stream& stream : streams) {
    notes_[stream.node()];
    lost_events_ += stream.header().lost;
    if (stream.header().lost > 0) lost_events_by_node_[stream.node()] = stream.header().lost;
    longest_first.push_back(&stream);
  }
  for (const auto& [kind, count] :
       {std::pair{NodeKind::kServer, settings.servers}, std::pair{NodeKind::kSite, settings.sites},
        std::pair{NodeKind::kUpper, settings.uppers}}) {
    for (int index = 0; index < count; ++index) {
      const NodeId node(kind, index);
      if (!notes_.contains(node)) throw InputError("the history of " + node.name() + " is missing");
    }
    const auto extra = notes_.lower_bound(NodeId(kind, count));
    if (extra != notes_.end() && extra->first.kind() == kind) {
      throw InputError("there is a history of " + extra->first.name() + ", which is not in this scenario");
    }
  }
  std::ranges::sort(longest_first, std::greater{},
                    [](const auto* stream) { return stream->header().length; });
  const Moves moves(settings, streams);
  parallel_for(longest_first.size(), threads,
               [&](std::size_t item, int) { sort_stream(settings, *longest_first[item], moves); });
  switch_delays_.finish();
  for (std::vector<Chunk>& chunks : carriers_) {
    std::stable_sort(chunks.begin(), chunks.end(), [](const Chunk& a, const Chunk& b) {
      const auto rank = [](NodeId node) { return std::pair(node.kind() != NodeKind::kSite, node); };
      return rank(a.stream->node()) < rank(b.stream->node());
    });
  }
  for (const auto& [site, spells] : moves.sites()) {
    for (const Moves::Spell& spell : spells) sort_spell(settings, site, spell);
  }
  for (int site = 0; site < settings.sites; ++site) {
    SiteNotes& its = sites_[site];
    const NodeId dealt_to = NodeId::upper(settings.upper_of_site(site));
    its.uppers.insert(dealt_to);
    for (const NodeId upper : its.uppers) its.asked.add_site(notes(upper).asked, site, upper == dealt_to);
    its.asked.finish();
  }
}

void SortedHistory::sort_spell(const protocol::Settings& settings, int site, const Moves::Spell& spell) {
  sites_[site].uppers.insert(spell.stream->node());
  std::vector<std::vector<std::uint8_t>> carriers(settings.carriers_per_site);
  spell.stream->visit_run(spell.records,
                          [&]<typename Event>(const Event& event, [[maybe_unused]] Bytes record) {
                            if constexpr (std::is_same_v<Event, history::Noted>) {
                              if (!event.is_found) return;
                              sites_[site].resumptions.push_back(spell.resumption);
                              for (auto& bytes : carriers)
                                bytes.insert(bytes.end(), record.begin(), record.end());
                            } else if constexpr (requires { event.ledger; }) {
                              if (recorded_by(event) != NodeKind::kUpper) reject_event(spell.stream->node());
                              auto& bytes = carriers[carrier_of(settings, event) % carriers.size()];
                              bytes.insert(bytes.end(), record.begin(), record.end());
                              ++events_;
                            }
                          });
  for (int index = 0; index < settings.carriers_per_site; ++index) {
    if (!carriers[index].empty())
      store(site * settings.carriers_per_site + index, *spell.stream, carriers[index]);
  }
}

void SortedHistory::sort_stream(const protocol::Settings& settings, const history::Stream& stream,
                                const Moves& moves) {
  const NodeId node = stream.node();
  NodeNotes& notes = notes_.at(node);
  std::vector<std::vector<std::uint8_t>> pending(carriers_.size());
  std::uint64_t events = 0;
  const auto add = [&](CarrierId carrier, Bytes record) {
    std::vector<std::uint8_t>& bytes = pending[carrier];
    bytes.insert(bytes.end(), record.begin(), record.end());
    if (bytes.size() < kChunkBytes) return;
    store(carrier, stream, bytes);
    bytes.clear();
  };
  notes.marks_doubt = stream.header().version > 2;
  Slot last_asked = 0;
  MistypedLives mistyped(settings, stream);
  Resumptions resumptions(settings, stream, mistyped);
  const auto add_to_site = [&](int site, Bytes record) {
    for (int index = 0; index < settings.carriers_per_site; ++index)
      add(site * settings.carriers_per_site + index, record);
  };
  stream.for_each([&]<typename Event>(const Event& event, Bytes record) {
    if (mistyped.passes_over(event)) return;
    if (!in_range(settings, event)) reject_event(node);
    [[maybe_unused]] const std::optional<Resumption> resumption = resumptions.follow(event);
    if (node.kind() == NodeKind::kUpper && moves.has(event)) return;
    if constexpr (std::is_same_v<Event, history::Start>) {
      notes.asked.end_life();
      notes.last_acts[event.previous_life] = event.previous_last_act;
    } else if constexpr (std::is_same_v<Event, history::Late>) {
      node == NodeId::the_switch() ? switch_delays_.add(event) : notes.late.push_back(event);
    } else if constexpr (std::is_same_v<Event, history::Asked>) {
      const bool begins = std::exchange(last_asked, event.slot) == history::Asked::kFromNowOn;
      if (begins || node.kind() == NodeKind::kSite) notes.new_draws.insert(event.slot);
      if (node.kind() == NodeKind::kUpper) notes.asked.on(event);
    } else if constexpr (std::is_same_v<Event, history::Served>) {
      notes.asked.on(event);
    } else if constexpr (std::is_same_v<Event, history::PlaysLoss>) {
      notes.plays_loss.insert(event.start);
    } else if constexpr (std::is_same_v<Event, history::LostPacket>) {
      notes.lost_packets.push_back(event);
    } else if constexpr (std::is_same_v<Event, history::Report>) {
      // Gathering has put it into the times.
    } else if constexpr (std::is_same_v<Event, history::Forgot>) {
      if (node.kind() != NodeKind::kSite) reject_event(node);
      notes.forgot.push_back(event.t);
      add_to_site(node.index(), record);
    } else if constexpr (std::is_same_v<Event, history::Noted>) {
      if (node.kind() != NodeKind::kUpper) reject_event(node);
      // A start with a mistyped size claims sites that there are not.
      if (!resumption || event.site >= settings.sites) return;
      sites_[event.site].resumptions.push_back(*resumption);
      add_to_site(event.site, record);
    } else {
      if (node.kind() != recorded_by(event)) reject_event(node);
      if constexpr (std::is_same_v<Event, history::Submit>) notes.asked.on(event);
      add(carrier_of(settings, event), record);
      ++events;
    }
  });
  for (CarrierId carrier = 0; carrier < pending.size(); ++carrier) {
    if (!pending[carrier].empty()) store(carrier, stream, pending[carrier]);
  }
  notes.last_acts[stream.header().life] = std::clamp(stream.header().last_act, kLongAgo, kNever);
  notes.late = without_overlap(std::move(notes.late));
  notes.asked.finish();
  std::sort(notes.lost_packets.begin(), notes.lost_packets.end());
  const std::scoped_lock lock(mutex_);
  events_ += events;
}

void SortedHistory::store(CarrierId carrier, const history::Stream& stream, Bytes bytes) {
  Chunk chunk{&stream, {}, 0, bytes.size()};
  std::unique_lock lock(mutex_);
  const bool fits = bytes.size() <= memory_left_;
  if (fits) {
    memory_left_ -= bytes.size();
  } else {
    if (!spill_) spill_.emplace(history::File::temporary());
    chunk.offset = std::exchange(spilled_, spilled_ + bytes.size());
  }
  lock.unlock();
  if (fits) {
    chunk.bytes.assign(bytes.begin(), bytes.end());
  } else {
    spill_->write(chunk.offset, bytes);
  }
  lock.lock();
  carriers_[carrier].push_back(std::move(chunk));
}

Bytes SortedHistory::load(const Chunk& chunk, std::vector<std::uint8_t>& buffer) const {
  if (!chunk.bytes.empty()) return chunk.bytes;
  buffer.resize(chunk.size);
  spill_->read(chunk.offset, buffer);
  return buffer;
}

std::vector<CarrierId> SortedHistory::carriers_largest_first() const {
  std::vector<CarrierId> order(carriers_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater{}, [&](CarrierId carrier) { return carriers_[carrier].size(); });
  return order;
}

const NodeNotes& SortedHistory::notes(NodeId node) const {
  static const NodeNotes kNone;
  const auto found = notes_.find(node);
  return found == notes_.end() ? kNone : found->second;
}

}  // namespace ranpool::rig
