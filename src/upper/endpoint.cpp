#include "upper/endpoint.h"

#include <stdexcept>

#include "base/slot_ring.h"
#include "protocol/clock_check.h"
#include "upper/reorder.h"

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kArenaBytes = std::size_t{768} << 20;
constexpr std::size_t kPrefaultBytes = std::size_t{32} << 20;
/// Echoes only spare the site from repeating itself, so they can wait to share a datagram.
constexpr Slot kEchoSlots = 4;

class Endpoint final : public node::Node {
 public:
  Endpoint(const Settings& settings, int index, node::Host& host, Application& application)
      : context_(settings, NodeId::upper(index), host, kArenaBytes, kPrefaultBytes),
        application_(application),
        servers_(context_),
        reorder_(context_, application, servers_),
        clock_(context_),
        submissions_(context_.timing.submitted, 2),
        echoes_(kSlotTime / 2, 1) {
    const PoolMap map(settings);
    for (int site = index; site < settings.sites; site += settings.uppers) {
      sites_.push_back({Outbox(context_, NodeId::site(site)),
                        {slot_at(kLongAgo), map.pair(site)},
                        &host.duty(NodeId::site(site))});
    }
    for (std::vector<std::uint8_t>& bytes : packed_) bytes.resize(node::kMaxDatagramBytes);
  }

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    context_.now = now;
    if (!context_.accepts(datagram)) return;
    const NodeId from = datagram.envelope.from;
    if (!(context_.is_server(from) ? from_server(from, datagram.messages)
                                   : from_site(from, datagram.messages) || clock_.on_datagram(datagram))) {
      context_.count(node::Counter::bad_messages);
    }
  }

  Nanos on_time(Nanos now) override {
    context_.now = now;
    const Nanos wake = submissions_.advance(now, [&](Slot slot) {
      for (const Site& site : sites_) submit(site, slot);
      servers_.flush();
    });
    return std::min(wake, echoes_.advance(now, [&](Slot slot) {
      echo(slot);
      clock_.tick();
    }));
  }

 private:
  struct Site {
    Outbox outbox;
    PairNotice notice;
    const node::Duty* duty;
    bool heard = false;
  };

  bool from_server(NodeId server, Bytes messages) {
    servers_.to(server);  // a holder keeps releasing only while it hears from this node
    return fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
      return type == Release::kType &&
             for_each_entry<Release>(payload, [&](const Release& release, Bytes block) {
               return reorder_.on_release(server, release, block);
             });
    });
  }

  bool from_site(NodeId from, Bytes messages) {
    const Settings& settings = context_.settings;
    if (from.kind() != NodeKind::kSite || settings.upper_of_site(from.index()) != context_.self.index())
      return false;
    Site& site = sites_[from.index() / settings.uppers];
    site.heard = true;
    return fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
      if (type == PairNotice::kType) {
        return for_each_entry<PairNotice>(payload, [&](const PairNotice& notice) {
          const auto& [owner, standby] = notice.pair;
          if (!context_.is_server(owner) || !context_.is_server(standby) || owner == standby) return false;
          if (notice.slot > site.notice.slot) site.notice = notice;
          return true;
        });
      }
      if (type == Question::kType) return answer(site, payload);
      return type == Mark::kType && for_each_entry<Mark>(payload, [&](const Mark& mark) {
               if (!reorder_.on_mark(from.index(), mark)) return false;
               site.outbox.add(mark);
               return true;
             });
    });
  }

  /// In datagrams of their own.
  bool answer(Site& site, Bytes questions) {
    site.outbox.flush();
    const bool good = for_each_entry<Question>(questions, [&](const Question& question) {
      if (context_.settings.site_of_user(question.block.user) != site.outbox.to().index()) return false;
      if (application_.cursor(question.block.user) > question.block.seq)
        site.outbox.add(Answer{question.block});
      return true;
    });
    site.outbox.flush();
    return good;
  }

  void echo(Slot slot) {
    for (auto index = static_cast<std::size_t>(slot & (kEchoSlots - 1)); index < sites_.size();
         index += kEchoSlots) {
      Site& site = sites_[index];
      // Even with nothing to echo, the site must learn of a new life.
      if (std::exchange(site.heard, false) && site.outbox.empty()) site.outbox.add(Hello{true});
      site.outbox.flush();
    }
  }

  /// Writes a carrier's blocks as SubmittedBlock entries.
  Bytes pack(CarrierId carrier, Slot slot, MutableBytes out) {
    const std::span<const DownlinkBlock> blocks = application_.downlink(carrier, slot);
    check_downlink(context_.settings, carrier, blocks);
    WireWriter writer(out.data());
    for (const DownlinkBlock& block : blocks) {
      writer.put(SubmittedBlock{block.user, block.first_prb, block.prbs, block.mcs,
                                static_cast<std::uint16_t>(block.bytes.size())});
      writer.put_bytes(block.bytes);
    }
    return out.first(writer.at() - out.data());
  }

  void submit(const Site& site, Slot slot) {
    const int count = context_.settings.carriers_per_site;
    const int index = site.outbox.to().index();
    const Pair pair = site.notice.pair;
    Submission submission{.slot = slot, .site = static_cast<std::uint16_t>(index), .pair = pair};
    std::array<Bytes, Settings::kMaxCarriersPerSite> carriers;
    const int in_service = site.duty->is_leaving() ? 0 : count;
    for (int eaxc = 0; eaxc < in_service; ++eaxc) {
      carriers[eaxc] = pack(index * count + eaxc, slot, packed_[eaxc]);
      if (!carriers[eaxc].empty()) ++submission.carriers;
    }
    if (submission.carriers == 0) servers_.to(pair.owner).add(submission);
    for (submission.eaxc = 0; submission.eaxc < count; ++submission.eaxc) {
      if (carriers[submission.eaxc].empty()) continue;
      servers_.to(pair.owner).add_with(submission, carriers[submission.eaxc]);
      servers_.to(pair.standby).add_with(submission, carriers[submission.eaxc]);
    }
  }

  Context context_;
  Application& application_;
  ServerLinks servers_;
  Reorder reorder_;
  std::vector<Site> sites_;
  ClockCheck clock_;
  SlotTimer submissions_;
  SlotTimer echoes_;
  std::array<std::vector<std::uint8_t>, Settings::kMaxCarriersPerSite> packed_;
};

}  // namespace

void check_downlink(const Settings& settings, CarrierId carrier, std::span<const DownlinkBlock> blocks) {
  int next_prb = 0;
  for (const DownlinkBlock& block : blocks) {
    if (block.prbs == 0 || block.first_prb < next_prb || block.first_prb + block.prbs > settings.prbs ||
        block.mcs > phy::kMaxMcs || settings.carrier_of(block.user) != carrier ||
        block.bytes.size() != phy::shape(block.prbs, block.mcs).bytes) {
      throw std::invalid_argument(
          "downlink blocks must be for the carrier's users, in PRB order within it, and of their block "
          "size");
    }
    next_prb = block.first_prb + block.prbs;
  }
}

std::unique_ptr<node::Node> make_endpoint(const Settings& settings, int index, node::Host& host,
                                          Application& application) {
  return std::make_unique<Endpoint>(settings, index, host, application);
}

}  // namespace ranpool::upper
