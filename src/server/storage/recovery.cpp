#include "server/storage/recovery.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kMostWanted = 1024;
constexpr std::size_t kMostRecordBytes = KeptAttempt::kMostRecordBytes;
constexpr std::size_t kMostRunning = 8;
constexpr Nanos kGiveUp = millis(50);
// A disk that hangs must not keep users from ending.
constexpr Slot kDiskPatience = slot_at(millis(250));
// Behind everything that has a real deadline. Admission has left the time for it.
constexpr Nanos kDeadline = millis(1000);

}  // namespace

Recovery::Recovery(Context& context, Peers& peers, Sites& sites, JobQueue& jobs, Store& store,
                   Releaser& releaser)
    : context_(context),
      peers_(peers),
      sites_(sites),
      jobs_(jobs),
      store_(store),
      releaser_(releaser),
      wanted_(context.arena, kMostWanted),
      use_(context.settings.sites),
      vouched_(context.settings.sites),
      answers_(context, NodeId::upper(0)) {
  running_.reserve(kMostRunning);
}

bool Recovery::on_site_datagram(const node::Datagram& datagram) {
  Site* site = sites_.find(datagram.envelope.from.index());
  if (site == nullptr) return false;
  const auto is_its = [&](const BlockId& id) {
    return context_.settings.site_of_user(id.user) == site->index;
  };
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Recall::kType) {
      return for_each_entry<Recall>(payload, [&](const Recall& recall) {
        if (is_its(recall.block)) on_recall(*site, recall);
        return is_its(recall.block);
      });
    }
    if (type == RecordBytes::kType)
      return for_each_entry<RecordBytes>(payload,
                                         [&](const RecordBytes& asked) { site->record_bytes = asked.bytes; });
    return type == RecordPart::kType &&
           for_each_entry<RecordPart>(payload, [&](const auto& part, Bytes bytes) {
             return is_its(part.block) && on_part(*site, part, bytes);
           });
  });
}

void Recovery::on_recall(Site& site, const Recall& recall) {
  if (HeldBlock* held = store_.find(recall.block)) return releaser_.hurry(*held);
  // Parts that have come are kept, so that a large record gets through a lossy link.
  const Wanted* known = wanted_.find(recall.block);
  if (known == nullptr || known->parts_missing > 0) sites_.to(site).add(Pull{recall.block, recall.failures});
}

// No site takes more than it leaves for the others, and each may have one record.
bool Recovery::has_room(const Site& site) const {
  const Use& own = use_[site.index];
  return wanted_.size() + own.records < kMostWanted &&
         (own.records == 0 || record_bytes_ + own.bytes < kMostRecordBytes);
}

Recovery::Wanted* Recovery::begin(Site& site, const RecordPart& part) {
  if (!has_room(site) || store_.holds(part.block)) return nullptr;
  ArenaArray<bool> arrived(context_.arena, (part.total - 1) / RecordPart::kBytes + 1);
  Buffer record = context_.arena.buffer(part.total);
  Wanted* wanted = record && !arrived.empty() ? wanted_.insert(part.block) : nullptr;
  if (wanted == nullptr) return nullptr;
  std::ranges::fill(arrived, false);
  wanted->site = &site;
  wanted->parts_missing = arrived.size();
  wanted->arrived = std::move(arrived);
  wanted->record = std::move(record);
  record_bytes_ += part.total;
  ++use_[site.index].records;
  use_[site.index].bytes += part.total;
  return wanted;
}

bool Recovery::on_part(Site& site, const RecordPart& part, Bytes bytes) {
  const std::size_t at = part.index * RecordPart::kBytes;
  constexpr int kWidest = 16;
  const std::size_t longest =
      wire_size<KeptAttempt>() + phy::sample_bytes(context_.settings.phy, context_.settings.prbs, kWidest);
  if (part.total > KeptAttempt::kMostPerBlock * longest || at >= part.total ||
      bytes.size() != std::min(RecordPart::kBytes, part.total - at))
    return false;
  Wanted* wanted = wanted_.find(part.block);
  if (wanted == nullptr) wanted = begin(site, part);
  if (wanted == nullptr || wanted->parts_missing == 0 || wanted->record.size() != part.total) return true;
  wanted->heard = context_.now;
  wanted->failures = std::max(wanted->failures, part.failures);
  if (!std::exchange(wanted->arrived[part.index], true)) {
    copy_bytes(bytes, wanted->record.data() + at);
    --wanted->parts_missing;
  }
  wanted->hook.unlink();
  (wanted->parts_missing == 0 ? whole_ : arriving_).push_back(*wanted);
  return true;
}

// A site with no job running goes first.
Recovery::Wanted& Recovery::next_whole() {
  const auto is_unserved = [&](const Wanted& wanted) {
    return std::ranges::none_of(running_, [&](const node::Job* job) {
      return context_.settings.site_of_user(static_cast<const RedecodeJob*>(job)->id.user) ==
             wanted.site->index;
    });
  };
  const auto found = std::find_if(whole_.begin(), whole_.end(), is_unserved);
  return found == whole_.end() ? whole_.front() : *found;
}

void Recovery::start_jobs() {
  while (!whole_.empty() && running_.size() < kMostRunning) {
    Wanted& wanted = next_whole();
    wanted.hook.unlink();
    auto job = jobs_.make<RedecodeJob>();
    const bool is_loaded = job && job->load(context_, wanted.id, wanted.record);
    if (is_loaded && !job->passed && job->next_combination()) {
      submit(std::move(job));
    } else {
      if (is_loaded && job->passed) hold(*job, wanted);
      forget(wanted);
    }
  }
}

void Recovery::hold(const RedecodeJob& job, const Wanted& wanted) {
  const AttemptId attempt{job.attempts.front().allocation.slot,
                          static_cast<std::uint16_t>(wanted.site->index)};
  store_.on_recovered({job.id, attempt}, job.block());
  context_.count(node::Counter::redecoded_blocks);
}

void Recovery::submit(Arena::Ptr<RedecodeJob> job) {
  const int lane = wanted_.find(job->id)->site->lane;
  job->completed = false;
  job->spent = job->next_task = 0;
  running_.push_back(jobs_.submit(std::move(job), lane, context_.now + kDeadline, kNever));
}

bool Recovery::on_job_done(node::Job& done) {
  if (std::erase(running_, &done) == 0) return false;
  Arena::Ptr<RedecodeJob> job = jobs_.take_back<RedecodeJob>(done);
  if (!job->passed && job->next_combination()) {
    submit(std::move(job));
    return true;
  }
  Wanted& wanted = *wanted_.find(job->id);
  if (job->passed) {
    hold(*job, wanted);
  } else {
    sites_.to(*wanted.site).add(Undecodable{job->id, wanted.failures});
  }
  forget(wanted);
  start_jobs();
  return true;
}

void Recovery::forget(Wanted& wanted) {
  record_bytes_ -= wanted.record.size();
  --use_[wanted.site->index].records;
  use_[wanted.site->index].bytes -= wanted.record.size();
  wanted_.erase(wanted);
}

void Recovery::tick() {
  progresses_.raise_map(context_.host.known_map().version());
  slots_unsaved_ = context_.lineages != nullptr && context_.lineages->owes_a_save() ? slots_unsaved_ + 1 : 0;
  while (!arriving_.empty() && context_.now > arriving_.front().heard + kGiveUp) forget(arriving_.front());
  start_jobs();
}

bool Recovery::on_vouch(const Vouch& vouch, Nanos sent) {
  if (vouch.site >= vouched_.size()) return false;
  peers_.on_version(vouch.site, vouch.saved);
  peers_.on_removed(vouch.site, vouch.removed);
  progresses_.raise(vouch.site, vouch.progress);
  progresses_.raise_map(vouch.saved);
  Vouched& known = vouched_[vouch.site];
  if (vouch.boot == context_.boot && vouch.fenced >= known.fenced)
    known = {vouch.fenced, std::max(known.sent, context_.steady(std::min(sent, context_.now))),
             context_.host.life(), std::max(known.emptied, vouch.emptied)};
  return true;
}

bool Recovery::on_passing(NodeId upper, const Passing& passing) {
  const auto site = static_cast<std::size_t>(context_.settings.site_of_user(passing.next.user));
  if (site >= vouched_.size()) return false;
  if (store_.note_passed(passing.next)) releaser_.to(upper).add(passing);
  return true;
}

bool Recovery::awaits_disk() const {
  return context_.lineages != nullptr && context_.lineages->owes_a_save() && slots_unsaved_ < kDiskPatience;
}

bool Recovery::on_census(NodeId upper, const Census& census, Bytes blocks) {
  // "None" from another shard than the site's would pass for proof.
  if (census.site >= vouched_.size() || context_.settings.shard_of_site(census.site) != context_.shard)
    return false;
  peers_.on_removed(census.site, census.removed);
  // The answer is also a promise to acknowledge nothing more to a site that has been replaced.
  context_.incarnations.learn(context_, NodeId::site(census.site), census.site_start);
  if (awaits_disk()) return true;
  // A removed site may still run, and its open slots may yet add to what is held.
  const Site* site = sites_.known(census.site);
  if (site != nullptr && peers_.has_ended(census.site) &&
      site->planned > slot_at(context_.now) - context_.timing.open_slots)
    return true;
  held_.clear();
  std::uint16_t index = 0;
  const bool good = for_each_entry<BlockId>(blocks, [&](const BlockId& from) {
    HeldBlock* first = store_.blocks().first_from(from);
    const HeldBlock* last = store_.blocks().last(from.user);
    Held held{index++, first != nullptr ? first->id.seq : Held::kNone,
              last != nullptr ? last->id.seq + 1 : 0};
    held.is_first_hand = last != nullptr && (last->was_acked || last->acked_with);
    held.is_passed = !census.wants_masks && from.seq > 0 && from.seq <= store_.blocks().passed(from.user);
    held.synced = store_.blocks().synced(from.user);
    for (Seq bit = 0; census.wants_masks && first != nullptr && bit < Held::kMaskBlocks; ++bit)
      held.mask |= store_.holds({from.user, from.seq + bit}) ? std::uint64_t{1} << bit : 0;
    if (first != nullptr && !census.wants_masks) releaser_.hurry(*first);
    if (first != nullptr || held.after > 0 || held.is_passed ||
        held.synced > (census.wants_masks ? from.seq : 0))
      held_.push_back(held);
    return index <= Census::kMostBlocks && context_.settings.site_of_user(from.user) == census.site;
  });
  if (!good) return false;
  // A vouch lapses if another process may have held blocks in this server's name since.
  const Vouched& vouch = vouched_[census.site];
  const Nanos now = context_.steady(context_.now);
  const bool intact = vouch.life == context_.host.life() && !peers_.host().was_long_cut_off(vouch.sent, now);
  const auto length = static_cast<std::uint16_t>(held_.size() * wire_size<Held>());
  answers_.readdress(upper);
  // The upper node may be listening to a server that has been replaced, or may have forgotten the site's.
  context_.incarnations.introduce(context_, NodeKind::kServer, answers_);
  if (const NodeId of = NodeId::site(census.site); context_.lineages != nullptr)
    answers_.add(Acquaintance{of, context_.incarnations.latest_of(context_, of)});
  WireWriter entries = answers_.add(
      Holding{census.site, census.round, store_.blocks().has_served(census.site), intact, vouch.fenced,
              length, store_.has_unread_spool(), peers_.host().was_cut_off(vouch.sent, now),
              peers_.newest_version(census.site), progresses_.of(census.site), vouch.emptied},
      length);
  for (const Held& held : held_) entries.put(held);
  answers_.flush();
  return true;
}

}  // namespace ranpool::server
