#include "upper/endpoint.h"

#include <stdexcept>

#include "base/slot_ring.h"
#include "protocol/clock_check.h"
#include "upper/site_removal.h"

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
        map_(settings),
        servers_(context_),
        reorder_(context_, application, servers_),
        clock_(context_),
        submissions_(context_.timing.submitted, 2),
        echoes_(kSlotTime / 2, 1) {
    context_.counters.set(node::Counter::orphaned_users, 0);
    for (int site = index; site < settings.sites; site += settings.uppers) {
      sites_.push_back({Outbox(context_, NodeId::site(site)),
                        {slot_at(kLongAgo), map_.pair(site)},
                        &host.duty(NodeId::site(site)),
                        {context_, site, reorder_, servers_}});
    }
    for (std::vector<std::uint8_t>& bytes : packed_) bytes.resize(node::kMaxDatagramBytes);
  }

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    context_.now = now;
    if (!context_.accepts(datagram)) return;
    const NodeId from = datagram.envelope.from;
    if (!(context_.is_server(from) ? from_server(from, datagram.messages)
                                   : from_site(datagram) || clock_.on_datagram(datagram))) {
      context_.count(node::Counter::bad_messages);
    }
  }

  Nanos on_time(Nanos now) override {
    context_.now = now;
    const Nanos wake = submissions_.advance(now, [&](Slot slot) {
      for (Site& site : sites_) {
        submit(site, slot);
        site.removal.tick();
        site.owed_vacancies |= site.duty->is_removed();
      }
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
    SiteRemoval removal;
    Life life = 0;
    bool heard = false;
    bool owed_vacancies = false;  ///< its users may have been ended without its knowing
  };

  Site* find(int site) {
    const Settings& settings = context_.settings;
    const bool ours = site < settings.sites && settings.upper_of_site(site) == context_.self.index();
    return ours ? &sites_[site / settings.uppers] : nullptr;
  }

  bool from_server(NodeId server, Bytes messages) {
    servers_.to(server);  // a holder keeps releasing only while it hears from this node
    return fronthaul::for_each_message(messages, [&](std::uint8_t type, Bytes payload) {
      if (type == Denial::kType) {
        return for_each_entry<Denial>(payload, [&](const Denial& denial) {
          Site* site = denial.block.user < static_cast<UserId>(context_.settings.users())
                           ? find(context_.settings.site_of_user(denial.block.user))
                           : nullptr;
          if (site != nullptr) site->removal.on_denial(server, denial);
          return site != nullptr;
        });
      }
      return type == Release::kType &&
             for_each_entry<Release>(payload, [&](const Release& release, Bytes block) {
               return reorder_.on_release(server, release, block);
             });
    });
  }

  bool from_site(const node::Datagram& datagram) {
    const NodeId from = datagram.envelope.from;
    if (from.kind() != NodeKind::kSite || find(from.index()) == nullptr) return false;
    Site& site = *find(from.index());
    site.heard = true;
    site.owed_vacancies |= datagram.envelope.life > site.life;
    site.life = std::max(site.life, datagram.envelope.life);
    if (site.owed_vacancies && !site.duty->is_removed()) offer_all(site);
    return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      if (type == PairNotice::kType) {
        return for_each_entry<PairNotice>(payload, [&](const PairNotice& notice) {
          const auto& [owner, standby] = notice.pair;
          if (!context_.is_server(owner) || !context_.is_server(standby) || owner == standby) return false;
          if (notice.slot <= site.notice.slot) return true;
          site.notice = notice;
          site.removal.on_report();
          return true;
        });
      }
      if (type == Question::kType) return answer(site, payload);
      if (type == Leave::kType) {
        return for_each_entry<Leave>(payload, [&](const Leave& leave) {
          if (!reorder_.on_leave(from.index(), leave.block)) return false;
          if (has_ended(leave.block)) offer(site, leave.block.user);
          return true;
        });
      }
      return type == Mark::kType && for_each_entry<Mark>(payload, [&](const Mark& mark) {
               if (!reorder_.on_mark(from.index(), mark.block)) return false;
               if (has_ended(mark.block)) {
                 offer(site, mark.block.user);
               } else {
                 site.outbox.add(mark);
               }
               return true;
             });
    });
  }

  bool has_ended(const BlockId& block) {
    return generation_of(block.seq) < generation_of(reorder_.cursor(block.user));
  }

  /// Not to a removed site, whose places may yet move on again.
  void offer(Site& site, UserId user) {
    const Seq cursor = reorder_.cursor(user);
    if (cursor > 0 && count_of(cursor) == 0 && !site.duty->is_removed())
      site.outbox.add(Vacancy{{user, cursor}});
  }

  void offer_all(Site& site) {
    site.owed_vacancies = false;
    const UserId users = context_.settings.users_per_site();
    for (UserId index = 0; index < users; ++index) offer(site, site.outbox.to().index() * users + index);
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
  PoolMap map_;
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
