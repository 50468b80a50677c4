#pragma once

#include "server/jobs.h"
#include "server/storage/redecode_job.h"
#include "server/storage/store.h"

namespace ranpool::server {

/// A server's part in finding a block that the upper node lacks: it relays one that it holds, or decodes
/// one again from its site's record. The upper node repeats what it wants, so whatever is dropped here costs
/// only time.
class Recovery {
 public:
  Recovery(protocol::Context& context, Sites& sites, JobQueue& jobs, Store& store, Relayer& relayer);
  Recovery(const Recovery&) = delete;
  Recovery& operator=(const Recovery&) = delete;
  ~Recovery();

  /// Whether the datagram was good.
  bool on_site_datagram(const node::Datagram& datagram);
  /// Whether the job was one of its own.
  bool on_job_done(node::Job& done);
  /// Once a slot.
  void tick();
  void grow() { use_.resize(context_.settings.sites); }

 private:
  struct Wanted : protocol::BlockEntry {
    Site* site = nullptr;
    protocol::Origin origin;
    Buffer record;
    ArenaArray<bool> arrived;
    std::size_t parts_missing = 0;
    std::uint8_t failures = 0;
    Nanos heard = 0;
    protocol::ListHook hook;
  };
  /// Of the records in `wanted_`.
  struct Use {
    std::size_t records = 0;
    std::size_t bytes = 0;
  };
  using Queue = protocol::List<Wanted, &Wanted::hook>;

  void on_secure(Site& site, const protocol::Secure& secure);
  /// Returns whether it holds the block.
  bool tell_if_held(Site& site, const protocol::CopyId& id);
  void on_recall(Site& site, const protocol::Recall& recall);
  bool on_part(Site& site, const protocol::RecordPart& part, Bytes bytes);
  bool has_room(const Site& site) const;
  Wanted& next_whole();
  Wanted* begin(Site& site, const protocol::RecordPart& part);
  void start_jobs();
  void conclude(Wanted& wanted, const RedecodeJob* job);
  void hold(const RedecodeJob& job, const Wanted& wanted);
  void submit(Arena::Ptr<RedecodeJob> job);
  void forget(Wanted& wanted);

  protocol::Context& context_;
  Sites& sites_;
  JobQueue& jobs_;
  Store& store_;
  Relayer& relayer_;
  protocol::BlockTable<Wanted> wanted_;
  Queue arriving_;  ///< longest silent first
  Queue whole_;
  std::size_t record_bytes_ = 0;
  std::vector<Use> use_;  ///< by site
  std::vector<RedecodeJob*> running_;
};

}  // namespace ranpool::server
