#include "upper/endpoint.h"

#include <deque>

#include "base/slot_ring.h"
#include "protocol/clock_check.h"
#include "upper/blank_slots.h"
#include "upper/recognisers.h"
#include "upper/site_link.h"
#include "upper/submission_limit.h"

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kArenaBytes = std::size_t{768} << 20;
constexpr std::size_t kPrefaultBytes = std::size_t{32} << 20;
// Of all censuses together, so that many sites that rejoin at once do not blank the others' downlink.
constexpr std::int64_t kQuestionsPerSlot = 2048;

class Endpoint final : public node::Node {
 public:
  Endpoint(const Settings& settings, int index, node::Host& host, Application& application)
      : context_(settings, NodeId::upper(index), host, kArenaBytes, kPrefaultBytes),
        application_(application),
        map_(settings),
        servers_(context_),
        views_(context_, application),
        reorder_(context_, application, servers_, [this](UserId user) { site_of(user)->on_safe(user); }),
        clock_(context_),
        submissions_(context_.timing.submitted, 2),
        ticks_(kSlotTime / 2, 1) {
    for (int site = index; site < settings.sites; site += settings.uppers)
      sites_.emplace_back(context_, site, map_.pair(site), reorder_, servers_, views_);
    for (const SiteLink& site : sites_) {
      in_turn_.push_back(site.index());
      blanks_.emplace_back(context_, site.index(), application);
    }
    for (std::vector<std::uint8_t>& bytes : packed_) bytes.resize(node::kMaxDatagramBytes);
  }

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    context_.now = now;
    if (!context_.accepts(datagram)) return;
    const NodeId from = datagram.envelope.from;
    if (!is_recognised_ && !seek_recognition(datagram)) return;
    if (!(context_.is_server(from) ? from_server(datagram) : from_site(datagram)))
      context_.count(node::Counter::bad_messages);
  }

  Nanos on_time(Nanos now) override {
    context_.now = now;
    const Nanos wake = submissions_.advance(now, [&](Slot slot) {
      for (const SiteLink& site : sites_) limit_.on_site(slot, site.pair());
      std::ranges::sort(in_turn_, [&](int site, int other) { return limit_.goes_before(site, other); });
      for (const int site : in_turn_) submit(*find(site), slot);
      reorder_.confirm_synced();
      servers_.flush();
    });
    return std::min(wake, ticks_.advance(now, [&](Slot /*slot*/) {
      questions_ = std::min(questions_ + kQuestionsPerSlot, kQuestionsPerSlot);
      has_inquired_ = false;
      views_.tick();
      ++first_site_;
      for (std::size_t turn = 0; turn < sites_.size(); ++turn)
        sites_[(first_site_ + turn) % sites_.size()].tick(questions_);
      for (BlankSlots& blanks : blanks_) blanks.tick();
      clock_.tick();
    }));
  }

  void on_stop() override {
    for (BlankSlots& blanks : blanks_) blanks.stop_waiting(slot_at(kNever));
  }

 private:
  SiteLink* find(int site) {
    const Settings& settings = context_.settings;
    const bool ours =
        site >= 0 && site < settings.sites && settings.upper_of_site(site) == context_.self.index();
    return ours ? &sites_[site / settings.uppers] : nullptr;
  }
  BlankSlots& blanks_of(int site) { return blanks_[site / context_.settings.uppers]; }
  SiteLink* site_of(UserId user) { return find(context_.settings.site_of_user(user)); }

  // This start may have been replaced, and blocks come to whoever has the address. So it reads nothing until
  // enough servers have taken it for the present one. Returns whether they have.
  bool seek_recognition(const node::Datagram& datagram) {
    const node::Envelope& from = datagram.envelope;
    if (!context_.is_server(from.from)) return false;
    fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      return type != Recognition::kType || for_each_entry<Recognition>(payload, [&](const Recognition& said) {
               if (said.boot == context_.boot) recognisers_.add(from.from);
             });
    });
    is_recognised_ = recognisers_.has(from.from) && recognisers_.are_enough(views_.members());
    if (!recognisers_.has(from.from) && !std::exchange(has_inquired_, true))
      servers_.to_shard(from.from, from.shard).add(Inquiry{context_.boot, true});
    return is_recognised_;
  }

  // A server that it hears of may have held blocks, like one that it hears.
  bool learn(const Acquaintance& said) {
    const bool is_server = context_.is_server(said.node);
    const Boot known = is_server ? context_.incarnations.boot_of(said.node) : 0;
    if (!context_.incarnations.learn(context_, said)) return false;
    if (const Boot boot = is_server ? context_.incarnations.boot_of(said.node) : 0; boot != known)
      views_.on_server(said.node, boot, context_.steady(context_.now));
    return true;
  }

  bool from_server(const node::Datagram& datagram) {
    const NodeId server = datagram.envelope.from;
    servers_.on_heard(server, datagram.envelope.shard);
    views_.on_server(server, datagram.envelope.boot, context_.steady(context_.now));
    return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      if (type == Hello::kType) {
        return for_each_entry<Hello>(payload, [&](const Hello& hello) {
          if (!hello.hears_you) servers_.to_shard(server, datagram.envelope.shard).add(Hello{true});
        });
      }
      if (type == Inquiry::kType) {
        return payload.size() == wire_size<Inquiry>() &&
               for_each_entry<Inquiry>(payload, [&](const Inquiry& inquiry) {
                 context_.incarnations.answer(context_, inquiry,
                                              servers_.to_shard(server, datagram.envelope.shard));
               });
      }
      if (type == Recognition::kType) return true;
      if (type == Acquaintance::kType)
        return for_each_entry<Acquaintance>(payload, [&](const Acquaintance& said) { return learn(said); });
      if (type == Repeat::kType) {
        return for_each_entry<Repeat>(payload, [&](const Repeat& repeat) {
          servers_.to_shard(server, datagram.envelope.shard).add(Receipt{repeat.block});
        });
      }
      if (type == Holding::kType) {
        return for_each_entry<Holding>(payload, [&](const Holding& holding, Bytes entries) {
          SiteLink* site = find(holding.site);
          return site != nullptr && site->census().on_holding(server, holding, entries);
        });
      }
      if (type == Passing::kType) {
        return for_each_entry<Passing>(payload, [&](const Passing& passing) {
          SiteLink* site = site_of(passing.next.user);
          if (site != nullptr) site->on_passing(server, passing);
          return site != nullptr;
        });
      }
      if (type == Paired::kType) {
        return for_each_entry<Paired>(payload, [&](const Paired& paired) {
          const bool was_in_view =
              views_.has(server, paired.version) && views_.has(paired.other_holder, paired.version);
          return !was_in_view || reorder_.on_acked(paired.block);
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
    SiteLink* site = from.kind() == NodeKind::kSite ? find(from.index()) : nullptr;
    if (site == nullptr) return false;
    return blanks_of(site->index()).on_datagram(datagram) || site->on_datagram(datagram) ||
           clock_.on_datagram(datagram);
  }

  /// Writes a carrier's blocks as SubmittedBlock entries.
  Bytes pack(CarrierId carrier, Slot slot, MutableBytes out) {
    const std::span<const DownlinkBlock> blocks = application_.downlink(carrier, slot);
    if (const std::string_view fault = downlink_fault(context_.settings, carrier, blocks); !fault.empty()) {
      context_.count(node::Counter::downlink_rejected);
      context_.count(node::Counter::downlink_blank);
      application_.downlink_rejected(carrier, slot, fault);
      return {};
    }
    WireWriter writer(out.data());
    for (const DownlinkBlock& block : blocks) {
      writer.put(SubmittedBlock{block.user, block.first_prb, block.prbs, block.mcs,
                                static_cast<std::uint16_t>(block.bytes.size())});
      writer.put_bytes(block.bytes);
    }
    return out.first(writer.at() - out.data());
  }

  void submit(const SiteLink& site, Slot slot) {
    const int count = context_.settings.carriers_per_site;
    const int index = site.index();
    const Pair pair = site.pair();
    Submission submission{.slot = slot, .site = static_cast<std::uint16_t>(index), .pair = pair};
    submission.site_boot = context_.incarnations.boot_of(NodeId::site(index));
    std::array<Bytes, Settings::kMaxCarriersPerSite> carriers;
    std::size_t bytes = 0;
    std::uint16_t with_data = 0;
    const int in_service = site.is_leaving() ? 0 : count;
    for (int eaxc = 0; eaxc < in_service; ++eaxc) {
      if (context_.settings.prbs_of(index * count + eaxc) == 0) continue;
      carriers[eaxc] = pack(index * count + eaxc, slot, packed_[eaxc]);
      if (carriers[eaxc].empty()) continue;
      with_data |= 1 << eaxc;
      bytes += carriers[eaxc].size();
      if (limit_.admits(pair, carriers[eaxc].size())) {
        ++submission.carriers;
        bytes += carriers[eaxc].size();
      } else {
        carriers[eaxc] = {};
        context_.count(node::Counter::downlink_shed);
      }
    }
    limit_.on_submitted(index, bytes);
    blanks_of(index).on_data(slot, with_data);
    if (submission.carriers == 0) servers_.to(pair.owner, index).add(submission);
    for (submission.eaxc = 0; submission.eaxc < count; ++submission.eaxc) {
      if (carriers[submission.eaxc].empty()) continue;
      servers_.to(pair.owner, index).add_with(submission, carriers[submission.eaxc]);
      servers_.to(pair.standby, index).add_with(submission, carriers[submission.eaxc]);
    }
  }

  Context context_;
  Application& application_;
  PoolMap map_;
  ServerLinks servers_;
  Views views_;
  Reorder reorder_;
  std::deque<SiteLink> sites_;
  std::vector<int> in_turn_;       ///< their numbers, in the order in which their downlink goes
  std::deque<BlankSlots> blanks_;  ///< by site
  ClockCheck clock_;
  SlotTimer submissions_;
  SubmissionLimit limit_{context_.settings};
  SlotTimer ticks_;
  Recognisers recognisers_{context_.settings};
  bool is_recognised_ = context_.lineages == nullptr;
  bool has_inquired_ = false;  ///< in this slot
  std::int64_t questions_ = 0;
  std::size_t first_site_ = 0;
  std::array<std::vector<std::uint8_t>, Settings::kMaxCarriersPerSite> packed_;
};

}  // namespace

std::string_view downlink_fault(const Settings& settings, CarrierId carrier,
                                std::span<const DownlinkBlock> blocks) {
  int next_prb = 0;
  for (const DownlinkBlock& block : blocks) {
    if (settings.carrier_of(block.user) != carrier) return "a block is for a user of another carrier";
    if (block.prbs == 0 || block.first_prb + block.prbs > settings.prbs_of(carrier))
      return "a block has no PRBs, or some beyond the carrier";
    if (block.first_prb < next_prb) return "the blocks overlap, or are not in PRB order";
    if (block.mcs > phy::kMaxMcs) return "a block's MCS is above 27";
    if (block.bytes.size() != phy::shape(block.prbs, block.mcs).bytes)
      return "a block is not block_bytes(prbs, mcs) long";
    next_prb = block.first_prb + block.prbs;
  }
  return {};
}

std::unique_ptr<node::Node> make_endpoint(const Settings& settings, int index, node::Host& host,
                                          Application& application) {
  return std::make_unique<Endpoint>(settings, index, host, application);
}

}  // namespace ranpool::upper
