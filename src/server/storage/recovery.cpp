#include "server/storage/recovery.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kMostWanted = 1024;
constexpr std::size_t kMostRecordBytes = KeptAttempt::kMostRecordBytes;
// Not by today's settings: a record may be from before a carrier was narrowed, or lost antennas.
constexpr std::size_t kLongestRecord =
    KeptAttempt::kMostPerBlock *
    (kMostBeforeSamples + phy::sample_bytes(phy::kMaxStreams, phy::kMaxPrbs, 16));
constexpr std::size_t kMostRunning = 8;
constexpr Nanos kGiveUp = millis(50);
// Behind everything that has a real deadline. Admission has left the time for it.
constexpr Nanos kDeadline = millis(1000);

}  // namespace

Recovery::Recovery(Context& context, Sites& sites, JobQueue& jobs, Store& store, Relayer& relayer)
    : context_(context),
      sites_(sites),
      jobs_(jobs),
      store_(store),
      relayer_(relayer),
      wanted_(context.arena, kMostWanted),
      use_(context.settings.sites) {
  running_.reserve(kMostRunning);
}

// Jobs that are under way go with the arena, which knows nothing of what their readings have on the heap.
Recovery::~Recovery() {
  for (RedecodeJob* job : running_) job->readings = {};
}

bool Recovery::on_site_datagram(const node::Datagram& datagram) {
  Site* site = sites_.find(datagram.envelope.from.index());
  if (site == nullptr) return false;
  const auto is_its = [&](const CopyId& id) {
    return context_.settings.site_of_user(id.user) == site->index;
  };
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Recall::kType) {
      return for_each_entry<Recall>(payload, [&](const Recall& recall) {
        if (is_its(recall.block)) on_recall(*site, recall);
        return is_its(recall.block);
      });
    }
    if (type == Secure::kType) {
      return for_each_entry<Secure>(payload, [&](const Secure& secure) {
        if (is_its(secure.block)) on_secure(*site, secure);
        return is_its(secure.block);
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

bool Recovery::tell_if_held(Site& site, const CopyId& id) {
  const HeldBlock* held = store_.find(id);
  if (held == nullptr) return false;
  sites_.to(site).add(Secured{id, held->copy == HeldBlock::Copy::kPaired ? held->partner : NodeId()});
  return true;
}

void Recovery::on_secure(Site& site, const Secure& secure) {
  if (tell_if_held(site, secure.block)) return;
  if (!store_.has_room_to_repair(secure.block.user)) return context_.count(node::Counter::out_of_memory);
  on_recall(site, {secure.block, secure.failures});
}

void Recovery::on_recall(Site& site, const Recall& recall) {
  if (HeldBlock* held = store_.find(recall.block)) return relayer_.hurry(*held);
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
  wanted->origin = part.origin;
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
  if (part.total > kLongestRecord || at >= part.total ||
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
      conclude(wanted, job.get());
    }
  }
}

void Recovery::hold(const RedecodeJob& job, const Wanted& wanted) {
  const AttemptId attempt{job.attempts.front().pusch.slot, static_cast<std::uint16_t>(wanted.site->index)};
  store_.on_recovered({.block = job.id, .attempt = attempt, .origin = wanted.origin}, job.block());
  context_.count(node::Counter::redecoded_blocks);
  tell_if_held(*wanted.site, job.id);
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
  conclude(*wanted_.find(job->id), job.get());
  start_jobs();
  return true;
}

// A record that cannot even be loaded must page too, and go to another server.
void Recovery::conclude(Wanted& wanted, const RedecodeJob* job) {
  if (job != nullptr && job->passed) {
    hold(*job, wanted);
  } else {
    sites_.to(*wanted.site).add(Undecodable{wanted.id, wanted.failures});
  }
  forget(wanted);
}

void Recovery::forget(Wanted& wanted) {
  record_bytes_ -= wanted.record.size();
  --use_[wanted.site->index].records;
  use_[wanted.site->index].bytes -= wanted.record.size();
  wanted_.erase(wanted);
}

void Recovery::tick() {
  while (!arriving_.empty() && context_.now > arriving_.front().heard + kGiveUp) forget(arriving_.front());
  start_jobs();
}

}  // namespace ranpool::server
