#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cores/meter.h"
#include "protocol/placement.h"
#include "server/admission/books.h"
#include "server/admission/request.h"

namespace ranpool::server {

struct AdmissionSetup;

/// Decides what one shard takes on. Only that shard calls it, and it never waits for another.
class AdmissionPolicy {
 public:
  virtual ~AdmissionPolicy() = default;

  /// Each request comes back once, answered, from `decide`.
  virtual void post(const Posting& posting, std::span<Request> requests) = 0;
  /// At the end of each turn. Appends answers, and returns when there may be more.
  virtual Nanos decide(Direction direction, Nanos now, std::vector<Request>& answers) = 0;

  // A baseline needs none of the rest.

  /// The settings have changed.
  virtual void grow(const AdmissionSetup& /*setup*/) {}
  /// Once a slot. Returns whether the link's rate was lowered.
  virtual bool tick(Nanos /*now*/, const cores::Measurements& /*measured*/) { return false; }
  /// As CostScale.
  virtual double scale() const { return 1; }
  /// Decoding beyond this much is left for the block's next attempt.
  virtual Nanos largest_block() const { return kNever; }
  /// A slot has this much more decoding queued, or less.
  virtual void on_queued(int /*lane*/, Slot /*slot*/, Nanos /*work*/) {}
  /// To a site and back.
  virtual void on_round_trip(int /*site*/, Nanos /*now*/, Nanos /*trip*/) {}
  /// A datagram has crossed the link from this site, whichever servers it uses.
  virtual void on_arrival(int /*site*/, Nanos /*arrived*/, std::size_t /*bytes*/) {}
  /// One has come from an upper node.
  virtual void on_handed_in(Nanos /*arrived*/, std::size_t /*bytes*/) {}

  /// This server now decodes what the partner has granted, or no longer has to.
  virtual void on_takeover(NodeId /*partner*/, bool /*is_lost*/) {}
  /// A plan for a partner has come.
  virtual void on_partners_plan(Slot /*slot*/) {}
  /// The uplink work that the partner is expected to have granted has changed by `more`, and the part of it
  /// that the partner has yet to answer by `unsure`.
  virtual void expect(const SiteSlot& /*place*/, Work /*more*/, Work /*unsure*/) {}
  /// Whether the host's port would make the slot late, unless a site is refused these bytes that a partner
  /// granted.
  virtual bool overfills_port(Slot /*slot*/, std::int64_t /*bytes*/, std::int64_t /*claim*/) { return false; }
  /// The same of its cores, which get the site's packets, and its decoding if the partner is lost.
  virtual bool overdraws_cores(const SiteSlot& /*place*/, std::int64_t /*claim*/) { return false; }
  /// Of the sites that partners have granted, on any shard, the one with the highest claim is spared.
  virtual void claim_port(Slot /*slot*/, std::int64_t /*claim*/) {}
  /// Whether this host's own sites have been served.
  virtual bool is_settled(Slot /*slot*/, Nanos /*now*/) const { return true; }
  /// Answers for an offered block, which already has its link bytes. It is granted if it fits.
  virtual void take_offer(Request& request) { request.refuse(Cause::kCores); }
  /// Neither of the pair had the cores for an offered block.
  virtual void on_offer_failed(const Request& /*request*/) {}

  /// When the sites are to send what they are granted.
  virtual protocol::SampleWindow samples(Slot /*slot*/) const { return {}; }
  /// As protocol::Haste::time once the dealer has answered, or 0.
  virtual Nanos haste(Slot /*slot*/) const { return 0; }
  /// The share of the link that the pool has granted for this slot.
  virtual double downlink_use(Slot /*slot*/) const { return 0; }
  /// How long the link would take for all that the pool wants in it, or a host's port if that is longer. None
  /// until the dealer has said.
  virtual std::optional<Nanos> downlink_load(Slot /*slot*/) const { return std::nullopt; }
  /// The work that could be added now without making any admitted slot late.
  virtual Nanos slack() const { return 0; }
  /// Whether some of the cores' time is wanted by nobody, for work that can wait.
  virtual bool has_spare_time() const { return true; }
  /// Books work that starts now and was never admitted: a hedge.
  virtual void add_unplanned(int /*lane*/, Nanos /*work*/) {}

  /// For the first shard, which talks to the dealer: a report to send, and in `wake` when to ask again.
  virtual std::optional<protocol::LinkReport> take_report(Nanos /*now*/, Nanos& /*wake*/) {
    return std::nullopt;
  }
  virtual void on_deal(Nanos /*now*/, const protocol::LinkDeal& /*deal*/) {}
};

/// Whose admission it is. All of these outlive it.
struct AdmissionSetup {
  const protocol::Settings& settings;
  const protocol::Placement& placement;
  HostBooks& books;
  NodeId self;
  int shard = 0;
};

/// The one that the settings' policy names.
std::unique_ptr<AdmissionPolicy> make_admission_policy(const AdmissionSetup& setup);

}  // namespace ranpool::server
