#include "upper/endpoint.h"

#include <deque>

#include "base/slot_ring.h"
#include "protocol/clock_check.h"
#include "upper/blank_slots.h"
#include "upper/site_link.h"
#include "upper/submission.h"
#include "upper/submission_limit.h"

namespace ranpool::upper {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages
using node::Counter;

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
        clock_(context_),
        submissions_(context_.timing.submitted, 2),
        ticks_(kSlotTime / 2, 1) {
    for (const Counter gauge : {Counter::orphaned_users, Counter::missing_blocks, Counter::runs_in_doubt,
                                Counter::ledgers_behind, Counter::ledgers_stale, Counter::sites_serving})
      context_.counters.set(gauge, 0);
    context_.counters.set(Counter::awaits_turn, 1);
    for (int site = index; site < settings.sites; site += settings.uppers) {
      application.claim(site);
      in_turn_.push_back(site);
      blanks_.emplace_back(context_, site, application);
    }
    sites_.resize(in_turn_.size());
    read_ledgers();
  }

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    context_.now = now;
    if (!is_serving_) return;
    const bool is_server = context_.is_server(datagram.envelope.from);
    if (!context_.accepts(datagram)) {
      if (is_server && context_.is_of_this_pool(datagram.envelope)) take_releases(datagram);
    } else if (!(is_server ? from_server(datagram) : from_site(datagram))) {
      context_.count(Counter::bad_messages);
    }
  }

  Nanos on_time(Nanos now) override {
    context_.now = now;
    const Nanos wake = submissions_.advance(now, [&](Slot slot) {
      if (is_stale_) return;
      if (is_serving_) submit_all(slot);
      calls_.look();
      if (!is_serving_) return;
      for (const auto& site : sites_) site->follow_syncs();
      servers_.flush();
    });
    return std::min(wake, ticks_.advance(now, [&](Slot /*slot*/) {
      if (is_stale_ || !read_ledgers()) return;
      take_turns();
      if (is_serving_) tick();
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
    return ours ? sites_[site / settings.uppers].get() : nullptr;
  }
  BlankSlots& blanks_of(int site) { return blanks_[site / context_.settings.uppers]; }

  /// Returns whether it has them all.
  bool read_ledgers() {
    for (std::size_t index = 0; index < sites_.size() && !is_serving_; ++index) {
      if (sites_[index]) continue;
      const int site = in_turn_[index];
      if (const std::optional<std::vector<Entry>> entries = application_.ledger(site)) {
        sites_[index] = std::make_unique<SiteLink>(SiteLink::Shared{context_, calls_, servers_, boots_}, site,
                                                   map_.pair(site), *entries);
      }
    }
    return is_serving_ || std::count(sites_.begin(), sites_.end(), nullptr) == 0;
  }

  // Blocks come to whoever has the address, and this start may have been replaced. So it reads and says
  // nothing until the store has shown that its ledgers are the latest, and outranks another start only by
  // showing that again.
  void take_turns() {
    if (rival_ == 0 && context_.incarnations.rival() != 0) {
      rival_ = context_.incarnations.rival();
      for (const auto& site : sites_) site->turn().renew();
    }
    std::int64_t stale = 0;
    bool has_all = true;
    bool is_taking = false;
    for (const auto& site : sites_) {
      site->follow_store();
      stale += site->turn().is_stale() ? 1 : 0;
      has_all &= site->turn().has_turn();
      is_taking |= site->turn().is_taking();
    }
    is_stale_ = stale > 0;
    is_serving_ = has_all && !is_stale_;
    context_.counters.set(Counter::awaits_turn, is_serving_ ? 0 : 1);
    if (is_stale_) {
      context_.counters.set(Counter::ledgers_stale, stale);
      context_.count(Counter::replaced);
    } else if (rival_ != 0 && !is_taking) {
      context_.incarnations.prevail_over(std::exchange(rival_, 0));
    }
  }

  void tick() {
    questions_ = std::min(questions_ + kQuestionsPerSlot, kQuestionsPerSlot);
    boots_.tick();
    ++first_site_;
    for (std::size_t turn = 0; turn < sites_.size(); ++turn)
      sites_[(first_site_ + turn) % sites_.size()]->tick(questions_);
    context_.counters.set(Counter::sites_serving, std::ranges::count_if(sites_, &SiteLink::is_serving));
    for (BlankSlots& blanks : blanks_) blanks.tick();
    clock_.tick();
  }

  bool on_releases(NodeId server, Bytes payload) {
    return for_each_entry<Release>(payload, [&](const Release& release, Bytes block) {
      SiteLink* site = find(context_.settings.site_of_user(release.block.user));
      return site != nullptr && site->on_release(server, release, block);
    });
  }

  // A server that has been replaced may still have the last copy of a block.
  void take_releases(const node::Datagram& datagram) {
    fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      return type != Release::kType || on_releases(datagram.envelope.from, payload);
    });
  }

  bool from_server(const node::Datagram& datagram) {
    const NodeId server = datagram.envelope.from;
    servers_.on_heard(server, datagram.envelope.shard);
    boots_.on_heard(datagram.envelope);
    return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      switch (type) {
        case HandedOn::kType:
          return for_each_entry<HandedOn>(payload, [&](const HandedOn& said) {
            boots_.set_handed_on(server, said.boot == datagram.envelope.boot);
          });
        case Hello::kType:
          boots_.set_handed_on(server, false);
          return for_each_entry<Hello>(payload, [&](const Hello& hello) {
            if (!hello.hears_you) servers_.to_shard(server, datagram.envelope.shard).add(Hello{true});
          });
        case Repeat::kType:
          return for_each_entry<Repeat>(payload, [&](const Repeat& repeat) {
            servers_.to_shard(server, datagram.envelope.shard).add(Receipt{repeat.block});
          });
        case Holding::kType:
          return for_each_entry<Holding>(payload, [&](const Holding& holding, Bytes entries) {
            SiteLink* site = find(holding.site);
            return site != nullptr && site->census().on_holding(datagram.envelope, holding, entries);
          });
        default:
          return type == Release::kType && on_releases(server, payload);
      }
    });
  }

  bool from_site(const node::Datagram& datagram) {
    const NodeId from = datagram.envelope.from;
    SiteLink* site = from.kind() == NodeKind::kSite ? find(from.index()) : nullptr;
    if (site == nullptr) return false;
    return blanks_of(site->index()).on_datagram(datagram) || site->on_datagram(datagram) ||
           clock_.on_datagram(datagram);
  }

  void submit_all(Slot slot) {
    for (const auto& site : sites_) limit_.on_site(slot, site->pair());
    std::ranges::sort(in_turn_, [&](int site, int other) { return limit_.goes_before(site, other); });
    for (const int site : in_turn_) submit(*find(site), slot);
  }

  Bytes pack(CarrierId carrier, Slot slot, SubmissionWriter& writer) {
    const auto [bytes, fault] =
        writer.write(context_.settings, carrier, slot, application_.downlink(carrier, slot));
    if (!fault.empty()) {
      context_.count(Counter::downlink_rejected);
      context_.count(Counter::downlink_blank);
      application_.downlink_rejected(carrier, slot, fault);
    }
    return bytes;
  }

  void submit(const SiteLink& site, Slot slot) {
    const int count = context_.settings.carriers_per_site;
    const int index = site.index();
    const Pair pair = site.pair();
    Submission submission{.slot = slot, .site = static_cast<std::uint16_t>(index), .pair = pair};
    submission.run = site.run();
    std::array<Bytes, Settings::kMaxCarriersPerSite> carriers;
    std::size_t bytes = 0;
    std::uint16_t with_data = 0;
    const int in_service = site.is_leaving() ? 0 : count;
    for (int eaxc = 0; eaxc < in_service; ++eaxc) {
      const Carrier carrier = context_.settings.carrier(index, eaxc);
      if (carrier.prbs == 0 || !carrier.names_a_slot(Direction::kDownlink, slot)) continue;
      carriers[eaxc] = pack(index * count + eaxc, slot, packed_[eaxc]);
      if (carriers[eaxc].empty()) continue;
      with_data |= 1 << eaxc;
      bytes += carriers[eaxc].size();
      if (limit_.admits(pair, carriers[eaxc].size())) {
        ++submission.carriers;
        bytes += carriers[eaxc].size();
      } else {
        carriers[eaxc] = {};
        context_.count(Counter::downlink_shed);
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
  Calls calls_{context_, application_};
  Boots boots_{context_};
  std::vector<std::unique_ptr<SiteLink>> sites_;  ///< null until its ledger is read
  std::vector<int> in_turn_;       ///< their numbers, in the order in which their downlink goes
  std::deque<BlankSlots> blanks_;  ///< by site
  ClockCheck clock_;
  SlotTimer submissions_;
  SubmissionLimit limit_{context_.settings};
  SlotTimer ticks_;
  bool is_serving_ = false;
  bool is_stale_ = false;
  Boot rival_ = 0;  ///< that the turns which are being taken are to outrank
  std::int64_t questions_ = 0;
  std::size_t first_site_ = 0;
  std::array<SubmissionWriter, Settings::kMaxCarriersPerSite> packed_;
};

}  // namespace

std::unique_ptr<node::Node> make_endpoint(const Settings& settings, int index, node::Host& host,
                                          Application& application) {
  return std::make_unique<Endpoint>(settings, index, host, application);
}

}  // namespace ranpool::upper
