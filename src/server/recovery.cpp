#include "server/recovery.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

// Admission leaves about this much of the link unused.
constexpr double kShareOfLink = 0.05;
constexpr std::size_t kMostWanted = 1024;
constexpr std::size_t kMostRecordBytes = std::size_t{16} << 20;
constexpr int kPullsPerSlot = 32;
constexpr std::size_t kMostRunning = 8;
constexpr Nanos kPullAgain = millis(4);
constexpr Nanos kGiveUp = millis(50);
// Behind everything that has a real deadline.
constexpr Nanos kDeadline = millis(1000);

std::int64_t link_bytes_per_slot(const Settings& settings) {
  const int owners = std::min(settings.servers, settings.sites);
  return static_cast<std::int64_t>(settings.link_gbps * kShareOfLink * kSlotTime / 8 / owners /
                                   settings.shards) +
         1;
}

}  // namespace

Recovery::Recovery(Context& context, Sites& sites, JobQueue& jobs, Store& store, Releaser& releaser)
    : context_(context),
      sites_(sites),
      jobs_(jobs),
      store_(store),
      releaser_(releaser),
      link_(link_bytes_per_slot(context.settings)),
      wanted_(context.arena, kMostWanted),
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
      return for_each_entry<Recall>(
          payload, [&](const Recall& recall) { return is_its(recall.block) && on_recall(*site, recall); });
    }
    return type == RecordPart::kType &&
           for_each_entry<RecordPart>(payload, [&](const auto& part, Bytes bytes) {
             return is_its(part.block) && on_part(part, bytes);
           });
  });
}

bool Recovery::on_recall(Site& site, const Recall& recall) {
  if (recall.bytes == 0 || recall.bytes > kMostRecordBytes) return false;
  if (HeldBlock* held = store_.find(recall.block)) {
    releaser_.hurry(*held);
  } else if (Wanted* known = wanted_.find(recall.block)) {
    // Parts that have come are kept, so that a large record gets through a lossy link.
    if (known->parts_missing > 0 && context_.now > known->heard + kPullAgain) {
      known->hook.unlink();
      recalled_.push_front(*known);
    }
  } else if (Wanted* wanted = wanted_.size() < kMostWanted ? wanted_.insert(recall.block) : nullptr) {
    wanted->site = &site;
    wanted->bytes = recall.bytes;
    recalled_.push_back(*wanted);
  }
  return true;
}

void Recovery::pull(Wanted& wanted) {
  if (!wanted.record) {
    wanted.parts_missing = (wanted.bytes - 1) / RecordPart::kBytes + 1;
    wanted.arrived = {context_.arena, wanted.parts_missing};
    if (!wanted.arrived.empty()) wanted.record = context_.arena.buffer(wanted.bytes);
    if (!wanted.record) return forget(wanted);
    std::ranges::fill(wanted.arrived, false);
    record_bytes_ += wanted.bytes;
  }
  wanted.hook.unlink();
  pulled_.push_back(wanted);
  wanted.heard = context_.now;
  link_.spend(wanted.bytes);
  sites_.to(*wanted.site).add(Pull{wanted.id, static_cast<std::uint32_t>(link_.bytes_per_slot())});
}

bool Recovery::on_part(const RecordPart& part, Bytes bytes) {
  Wanted* wanted = wanted_.find(part.block);
  if (wanted == nullptr || wanted->parts_missing == 0) return true;
  const std::size_t at = part.index * RecordPart::kBytes;
  if (at >= wanted->bytes || bytes.size() != std::min(RecordPart::kBytes, wanted->bytes - at)) return false;
  wanted->heard = context_.now;
  if (!std::exchange(wanted->arrived[part.index], true)) {
    copy_bytes(bytes, wanted->record.data() + at);
    --wanted->parts_missing;
  }
  wanted->hook.unlink();
  (wanted->parts_missing == 0 ? whole_ : pulled_).push_back(*wanted);
  return true;
}

void Recovery::start_jobs() {
  while (!whole_.empty() && running_.size() < most_running_) {
    Wanted& wanted = whole_.front();
    whole_.pop_front();
    auto job = jobs_.make<RedecodeJob>();
    if (job && job->load(context_, wanted.id, wanted.record) && job->next_combination()) {
      submit(std::move(job));
    } else {
      forget(wanted);
    }
  }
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
    const AttemptId attempt{job->attempts.front().allocation.slot,
                            static_cast<std::uint16_t>(wanted.site->index)};
    store_.on_recovered({job->id, attempt}, job->block());
    context_.count(node::Counter::redecoded_blocks);
  } else {
    sites_.to(*wanted.site).add(Undecodable{job->id});
  }
  forget(wanted);
  start_jobs();
  return true;
}

void Recovery::forget(Wanted& wanted) {
  if (wanted.record) record_bytes_ -= wanted.bytes;
  wanted_.erase(wanted);
}

void Recovery::tick(bool has_spare_time) {
  link_.refill(context_.now, true);
  most_running_ = has_spare_time ? kMostRunning : 1;
  while (!pulled_.empty() && context_.now > pulled_.front().heard + kGiveUp) forget(pulled_.front());
  start_jobs();
  for (int pulls = 0; pulls < kPullsPerSlot && !recalled_.empty() && link_.has_room(); ++pulls) {
    if (!recalled_.front().record && record_bytes_ >= kMostRecordBytes) break;
    pull(recalled_.front());
  }
}

bool Recovery::on_census(NodeId upper, Bytes payload) {
  answers_.readdress(upper);
  const bool good = for_each_entry<Census>(payload, [&](const Census& census) {
    const int site = context_.settings.site_of_user(census.block.user);
    if (site < 0 || site >= context_.settings.sites) return false;
    HeldBlock* first = store_.first_from(census.block);
    if (first != nullptr) releaser_.hurry(*first);
    answers_.add(Holding{census, first != nullptr ? first->id.seq : Holding::kNone, context_.is_original(),
                         store_.has_served(site)});
    return true;
  });
  answers_.flush();
  return good;
}

}  // namespace ranpool::server
