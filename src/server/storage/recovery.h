#pragma once

#include "server/jobs.h"
#include "server/storage/redecode_job.h"
#include "server/storage/store.h"

namespace ranpool::server {

/// A server's part in finding a block that the upper node lacks: it releases one that it holds, decodes one
/// again from its site's record, and says what it holds. The upper node repeats what it wants, so whatever
/// is dropped here costs only time.
class Recovery {
 public:
  Recovery(protocol::Context& context, Peers& peers, Sites& sites, JobQueue& jobs, Store& store,
           Releaser& releaser);

  /// These return whether the datagram, or the message, was good.
  bool on_site_datagram(const node::Datagram& datagram);
  bool on_census(NodeId upper, const protocol::Census& census, Bytes blocks);
  bool on_passing(NodeId upper, const protocol::Passing& passing);
  bool on_vouch(const protocol::Vouch& vouch, Nanos sent);
  /// Whether the job was one of its own.
  bool on_job_done(node::Job& done);
  /// Once a slot.
  void tick();

 private:
  struct Wanted : protocol::BlockEntry {
    Site* site = nullptr;
    Buffer record;
    ArenaArray<bool> arrived;
    std::size_t parts_missing = 0;
    std::uint8_t failures = 0;
    Nanos heard = 0;
    protocol::ListHook hook;
  };
  struct Vouched {
    node::MapVersion fenced = 0;
    Nanos sent = kLongAgo;
    Life life = 0;  ///< of this server, at that time
    node::MapVersion emptied = 0;
  };
  /// Of the records in `wanted_`.
  struct Use {
    std::size_t records = 0;
    std::size_t bytes = 0;
  };
  using Queue = protocol::List<Wanted, &Wanted::hook>;

  void on_recall(Site& site, const protocol::Recall& recall);
  bool on_part(Site& site, const protocol::RecordPart& part, Bytes bytes);
  bool has_room(const Site& site) const;
  Wanted& next_whole();
  Wanted* begin(Site& site, const protocol::RecordPart& part);
  void start_jobs();
  void hold(const RedecodeJob& job, const Wanted& wanted);
  void submit(Arena::Ptr<RedecodeJob> job);
  void forget(Wanted& wanted);
  /// Whether a replacement that it has learnt of is still on its way there.
  bool awaits_disk() const;

  protocol::Context& context_;
  Peers& peers_;
  Sites& sites_;
  JobQueue& jobs_;
  Store& store_;
  Releaser& releaser_;
  protocol::BlockTable<Wanted> wanted_;
  Queue arriving_;  ///< longest silent first
  Queue whole_;
  std::size_t record_bytes_ = 0;
  std::vector<Use> use_;  ///< by site
  std::vector<const node::Job*> running_;
  std::vector<Vouched> vouched_;  ///< by site
  Slot slots_unsaved_ = 0;
  node::Progresses own_progresses_{context_.settings.sites};  ///< if the host has none
  node::Progresses& progresses_ =
      context_.host.progresses() != nullptr ? *context_.host.progresses() : own_progresses_;
  std::vector<protocol::Held> held_;
  protocol::Outbox answers_;
};

}  // namespace ranpool::server
