#pragma once

#include "protocol/downlink_windows.h"
#include "server/admission/admission_policy.h"
#include "server/admission/hastener.h"
#include "server/admission/link_arbiter.h"
#include "server/admission/link_governor.h"
#include "server/admission/shard_cores.h"
#include "server/admission/stretcher.h"
#include "server/admission/token_buckets.h"

namespace ranpool::server {

/// Trunk reservation: a shard answers its conforming sites at once out of the host's counters, and the others
/// once the dealer has answered, out of what is left. The rules are in journal/one-demand-test.md and
/// journal/link-sharing.md.
class TrunkAdmission final : public AdmissionPolicy {
 public:
  explicit TrunkAdmission(const AdmissionSetup& setup);

  void grow(const AdmissionSetup& setup) override;
  void post(const Posting& posting, std::span<Request> requests) override;
  Nanos decide(Direction direction, Nanos now, std::vector<Request>& answers) override;
  bool tick(Nanos now, const cores::Measurements& measured) override;
  double scale() const override { return cores_.meter().scale(); }
  Nanos largest_block() const override { return cores_.lane(0).largest_block(); }
  void on_queued(int lane, Slot slot, Nanos work) override { cores_.on_queued(lane, slot, work); }
  void on_round_trip(int site, Nanos now, Nanos trip) override;
  void on_arrival(int site, Nanos arrived, std::size_t bytes) override;
  void on_handed_in(Nanos arrived, std::size_t bytes) override {
    cores_.on_handed_in(slot_at(arrived), static_cast<std::int64_t>(bytes));
  }
  void on_takeover(NodeId partner, bool is_lost) override { cores_.on_takeover(partner, is_lost); }
  void on_partners_plan(Slot slot) override;
  void expect(const SiteSlot& place, Work more, Work unsure) override { cores_.expect(place, more, unsure); }
  bool overfills_port(Slot slot, std::int64_t bytes, std::int64_t claim) override {
    return cores_.overfills_port(slot, bytes, books_.port[slot].claim.get(slot) == claim);
  }
  bool overdraws_cores(const SiteSlot& place, std::int64_t claim) override {
    return books_.port[place.slot].claim.get(place.slot) != claim && cores_.is_overdrawn(place);
  }
  void claim_port(Slot slot, std::int64_t claim) override { books_.port[slot].claim.raise(slot, claim); }
  bool is_settled(Slot slot, Nanos now) const override;
  void take_offer(Request& request) override;
  void on_offer_failed(const Request& request) override { stretcher_.on_offer_failed(request); }
  protocol::SampleWindow samples(Slot slot) const override { return books_.samples(slot); }
  Nanos haste(Slot slot) const override { return hastener_.length(slot); }
  double downlink_use(Slot slot) const override { return way_of(Direction::kDownlink).link.use(slot); }
  std::optional<Nanos> downlink_load(Slot slot) const override {
    return way_of(Direction::kDownlink).link.load(slot);
  }
  Nanos slack() const override { return cores_.lane(0).slack(); }
  bool has_spare_time() const override { return has_spare_time_; }
  void add_unplanned(int lane, Nanos work) override;
  std::optional<protocol::LinkReport> take_report(Nanos now, Nanos& wake) override;
  void on_deal(Nanos now, const protocol::LinkDeal& deal) override;

 private:
  /// The shard's requests for one slot, until they are answered.
  struct Queue {
    Slot slot = slot_at(kLongAgo);
    std::vector<Request> requests;
    LinkArbiter::Wants wants = {};  ///< as the host's books have them
    // Since the last turn.
    int plans = 0;
    std::int64_t bytes = 0;
  };
  /// One direction.
  struct Way {
    LinkArbiter link;
    TokenBuckets tokens;
    SlotRing<Queue> queues;
    std::vector<Queue*> open = {};
  };

  void find_home_sites(const AdmissionSetup& setup);
  Way way(Direction direction, const AdmissionSetup& setup) const;
  Way& way_of(Direction direction) { return ways_[static_cast<std::size_t>(direction)]; }
  const Way& way_of(Direction direction) const { return ways_[static_cast<std::size_t>(direction)]; }
  Queue& open(Direction direction, Slot slot);
  std::int64_t guarantee(Slot slot) const;
  /// How many slots of the link a tick's downlink is granted.
  double downlink_slots(Slot slot) const;
  void serve(Direction direction, Queue& queue, Nanos now);
  bool must_wait(int lane, Nanos work) const;
  bool has_room_for(std::span<const Request> requests) const;
  void grant_together(Direction direction, std::span<Request> requests);
  void serve_conforming(Direction direction, std::span<Request> requests, bool is_last_chance);
  void serve_excess(Direction direction, std::span<Request> requests);
  /// For a request that has its link bytes.
  void place(Direction direction, Request& request, bool may_stay);
  void look_for_spare_time();

  const protocol::Settings& settings_;
  const protocol::Timing timing_;
  protocol::DownlinkWindows downlink_windows_{settings_};
  HostBooks& books_;
  SlotRing<PathPage>& path_;
  ShardCores cores_;
  LinkGovernor governor_;
  Stretcher stretcher_{settings_, books_};
  Hastener hastener_{settings_, books_};
  std::array<Way, 2> ways_;
  std::vector<int> home_sites_;            ///< the shard's that have this server first in their list
  std::vector<Slot> heard_;                ///< by site
  std::vector<RoundTrips::Group> groups_;  ///< by site
  Slot ticked_ = slot_at(kLongAgo);
  Slot cores_short_in_ = slot_at(kLongAgo);  ///< when they last refused an uplink block
  Slot listening_since_ = 0;
  bool is_early_ = false;  ///< more plans are due for the uplink slot that is being served
  Nanos offered_ = 0;      ///< by the queue that is being served
  bool has_spare_time_ = true;
};

}  // namespace ranpool::server
