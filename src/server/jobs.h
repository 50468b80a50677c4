#pragma once

#include <array>

#include "server/core_budget.h"
#include "server/soft_store.h"

/// The work that a server hands to its cores. A job owns all that it touches, so it may outlive its slot.
namespace ranpool::server {

struct ServerJob : node::Job {
  CoreBudget::Work work = CoreBudget::Work::kFirstTry;
  Nanos by_table = 0;
};

/// Decodes one attempt, one task to a code block, and checks the whole block.
struct DecodeJob final : ServerJob {
  Nanos prepare(phy::Phy& phy) override { return phy.prepare(decoding); }
  Nanos run_task(int task, phy::Phy& phy) override;
  Nanos finish(phy::Phy& phy) override;
  Bytes block() const { return {progress.data(), shape->bytes}; }

  protocol::AttemptId attempt;
  protocol::PlanEntry entry;
  const phy::BlockShape* shape = nullptr;
  Nanos reserved = 0;
  bool trusts_crc = false;  ///< PlantedBug::kSkipBlockCheck
  phy::Decoding decoding;
  std::array<Buffer, phy::kMaxTransmissions> samples;
  Buffer progress;
  Buffer scratch;
  Buffer soft_bits;  ///< if there is one, a failure fills it

  bool crc_passed = false;
  bool passed = false;
  std::uint64_t digest = 0;
};

/// Encodes one site's downlink slot: one task to a carrier, or one in all if there is little to do.
struct EncodeJob final : ServerJob {
  struct Block {
    phy::Allocation allocation;
    Bytes bytes;
    MutableBytes symbols;
    int task = 0;
  };

  Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
  Nanos run_task(int task, phy::Phy& phy) override;
  Nanos finish(phy::Phy& /*phy*/) override { return 0; }

  Slot slot = 0;
  int site = 0;
  std::array<Buffer, protocol::Settings::kMaxCarriersPerSite> submitted;
  Buffer symbols;
  ArenaArray<Block> blocks;
  ArenaArray<fronthaul::SectionData> sections;  ///< one for each block
};

/// Hands jobs to the runtime, within its limit.
class JobQueue {
 public:
  explicit JobQueue(protocol::Context& context) : context_(context) {}

  /// Null if there is no room for another.
  template <typename T>
  Arena::Ptr<T> make() {
    auto job = outstanding_ < node::Host::kMaxJobs ? context_.arena.make<T>() : Arena::Ptr<T>();
    if (!job) context_.count(node::Counter::out_of_memory);
    return job;
  }
  /// The runtime has the job until `take_back`.
  template <typename T>
  T* submit(Arena::Ptr<T> job, int lane, Nanos deadline, Nanos drop_after) {
    const bool fifo = context_.settings.policy == protocol::Policy::kFifo;
    job->lane = lane;
    job->deadline = fifo ? context_.now : deadline;
    job->drop_after = fifo ? kNever : drop_after;
    ++outstanding_;
    context_.host.submit(*job);
    return job.release();
  }
  template <typename T>
  Arena::Ptr<T> take_back(node::Job& job) {
    --outstanding_;
    return Arena::Ptr<T>(static_cast<T*>(&job), {&context_.arena});
  }

 private:
  protocol::Context& context_;
  int outstanding_ = 0;
};

}  // namespace ranpool::server
