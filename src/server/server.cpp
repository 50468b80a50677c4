#include "server/server.h"

#include "server/liveness/heartbeats.h"
#include "server/shard.h"

namespace ranpool::server {
namespace {

int lanes_of(const protocol::Settings& settings, const protocol::Placement& placement, NodeId server) {
  if (settings.policy != protocol::Policy::kDedicated) return 1;
  int owned = 0;
  for (int site = 0; site < settings.sites; ++site) owned += placement.pair(site).owner == server ? 1 : 0;
  return std::clamp(owned, 1, settings.cores_per_server);
}

/// A runtime with cores drives its parts. It can also be driven whole, on one thread.
class Server final : public node::Node {
 public:
  Server(const protocol::Settings& settings, NodeId self, node::Host& host) : shared_(settings, self, host) {
    for (int shard = 0; shard < settings.shards; ++shard)
      parts_.push_back(make_shard(settings, shard, host.part(shard), shared_));
    parts_.push_back(std::make_unique<Heartbeats>(settings, self, host.part(settings.shards),
                                                  shared_.liveness, shared_.books.cores.heartbeats));
  }

  Node& part(int index) override { return *parts_.at(index); }
  int lanes() const override { return shared_.lanes; }

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    parts_[datagram.envelope.shard % parts_.size()]->on_datagram(datagram, now);
  }
  void on_job_done(node::Job& job, Nanos now) override { parts_[job.shard]->on_job_done(job, now); }
  Nanos on_time(Nanos now) override {
    const std::uint64_t version = shared_.liveness.version();
    Nanos wake = kNever;
    for (const auto& one : parts_) wake = std::min(wake, one->on_time(now));
    return shared_.liveness.version() == version ? wake : now;
  }
  void on_stop() override { shared_.spool.on_stop(); }

 private:
  Shared shared_;
  std::vector<std::unique_ptr<Node>> parts_;
};

}  // namespace

Shared::Shared(const protocol::Settings& settings, NodeId server, node::Host& host)
    : self(server),
      liveness(settings, server, [&host](int part) { host.part(part).hurry(); }),
      lanes(lanes_of(settings, liveness.placement(), server)),
      books(settings, lanes),
      spool(settings, server, host.part(0)),
      site_waits(settings.shards) {}

std::unique_ptr<node::Node> make_server(const protocol::Settings& settings, int index, node::Host& host) {
  return std::make_unique<Server>(settings, NodeId::server(index), host);
}

}  // namespace ranpool::server
