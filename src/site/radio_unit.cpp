#include "site/radio_unit.h"

#include "protocol/clock_check.h"
#include "protocol/knock_messages.h"
#include "protocol/readers.h"
#include "protocol/roll_messages.h"
#include "protocol/subject.h"
#include "site/downlink_gate.h"
#include "site/planner.h"
#include "site/site_drain.h"

namespace ranpool::site {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kMegabyte = std::size_t{1} << 20;

class RadioUnit final : public node::Node {
 public:
  RadioUnit(const Settings& settings, int site, node::Host& host, Mac& mac, Radio& radio, MutableBytes kept,
            TellProgram tell)
      : context_(settings, NodeId::site(site), host,
                 32 * kMegabyte * settings.cells_of(site) + KeptSamples::arena_bytes(kept.size()),
                 kMegabyte * settings.cells_of(site)),
        custody_(context_, mac, kept),
        planner_(context_, mac, radio, custody_),
        clock_(context_),
        gate_(context_, settings, clock_, custody_.run(), custody_.turnover(), radio),
        drain_(context_, mac, custody_),
        ticks_(context_.timing.plan_sent, 1),
        tell_(std::move(tell)),
        told_(&settings) {}

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    context_.now = now;
    if (custody_.answer_inquiry(datagram) || !context_.accepts(datagram)) return;
    if (!node::AirClock::is_set(now)) return static_cast<void>(clock_.on_datagram(datagram));
    if (!route(datagram)) context_.count(node::Counter::bad_messages);
  }

  Nanos on_time(Nanos now) override {
    context_.now = now;
    // The plan asks for a turn at these times.
    const Nanos tick = ticks_.advance(now, [&](Slot /*slot*/) {
      follow_configuration();
      drain_.tick();
      clock_.tick();
    });
    // A site that does not know the time has nothing to plan, air or report.
    if (!node::AirClock::is_set(now)) return tick;
    const Nanos wake = gate_.on_time();
    if (gate_.take_loss()) planner_.on_lost_part();
    return std::min(wake, planner_.on_time());
  }

 private:
  void follow_configuration() {
    const int site = context_.self.index();
    if (const Edition* later = context_.later_edition()) {
      context_.adopt(later->widest);
      planner_.grow(later->placement);
      clock_.grow();
      held_.hold(*later, true);
    }
    const Edition* due = held_.tick();
    if (due == nullptr) return;
    // A thin link may have kept its blocks narrow.
    const bool widens = tell_ && std::min(most_block_prbs(due->exact), told_->prbs) > most_block_prbs(*told_);
    if (!widens && have_same_carriers(*told_, due->exact, site, site + 1)) return;
    if (due->exact.places_of(site).size() > custody_.run().places().size()) {
      return context_.host.log(true, context_.self.name() +
                                         " has more carriers or users now than its state has room for, and "
                                         "serves as before. Restart it to take them");
    }
    told_ = &due->exact;
    if (tell_) {
      gate_.follow(due->exact);
      return tell_(*due);
    }
    context_.host.log(true,
                      context_.self.name() +
                          " has other carriers now, which its program takes only at a start. Restart it");
  }

  /// These return whether the datagram was good.
  bool route(const node::Datagram& datagram) {
    switch (subject_of(datagram)) {
      case Subject::kAired:
        // It is only for counting, so nothing else is made of it.
        return gate_.answer(datagram);
      case Subject::kClock:
        custody_.hear_upper(datagram);
        return clock_.on_datagram(datagram);
      default:
        if (first_type_of(datagram) == Knock::kType) return answer_knock(datagram);
        clock_.overhear(datagram);
        return context_.is_server(datagram.envelope.from) ? from_server(datagram)
                                                          : custody_.from_upper(datagram);
    }
  }

  node::TenureNumber attended_tenure(Nanos now) const {
    return now < attended_ + Knock::kLasts ? attended_tenure_ : 0;
  }

  bool answer_knock(const node::Datagram& datagram) {
    const Nanos now = context_.steady(context_.now);
    const auto read = [&](const Knock& knock) {
      if (knock.tenure_number == 0 || knock.tenure_number < attended_tenure(now)) return;
      attended_tenure_ = knock.tenure_number;
      attended_ = now;
    };
    if (datagram.envelope.from.kind() != NodeKind::kUpper || !read_messages(datagram.messages, read))
      return false;
    send_one(context_, datagram.envelope.from, Knock{attended_tenure(now)});
    return true;
  }

  void answer_for_roll(NodeId server, const RollQuestion& question) {
    const bool lacks_it = custody_.run().is_serving() && !custody_.roll().has(server);
    send_one(context_, server,
             RollAnswer{question, lacks_it ? RollAnswer::Word::kNotYet : RollAnswer::Word::kYes});
  }

  bool from_server(const node::Datagram& datagram) {
    custody_.hear_server(datagram.envelope);
    Planner::Group* group = planner_.group_at(datagram.envelope.shard);
    if (group == nullptr) return context_.may_be_behind();
    Examiner& examiner = group->examiner;
    PairChooser& chooser = group->chooser;
    Uplink& uplink = group->uplink;
    std::optional<Slot> slot;
    DownlinkGate::Gathering* gathering = nullptr;
    return read_messages(
        datagram.messages,
        [&](const SlotContext& context) {
          if (!is_plausible(context.slot)) return false;
          slot = context.slot;
          gathering = context.submitter == 0 ? nullptr : gate_.open(context, datagram);
          if (context.submitter != 0 && gathering == nullptr) examiner.on_bad_result();
          if (gathering != nullptr && datagram.envelope.from == chooser.pair().standby) examiner.on_cover();
          return true;
        },
        [&](const Verdict& verdict) {
          return is_plausible(verdict.attempt.slot) && uplink.on_verdict(datagram, verdict);
        },
        [&](const Measurement& measured) {
          return is_plausible(measured.attempt.slot) && uplink.on_measurement(measured);
        },
        [&](const Refusal& refusal) {
          if (!slot) return false;
          if (refusal.cause == Refusal::Cause::kCores || refusal.cause == Refusal::Cause::kPort)
            examiner.on_overload();
          if (refusal.cause == Refusal::Cause::kCores) chooser.on_refusal_for_cores();
          if (refusal.cause == Refusal::Cause::kLink || refusal.cause == Refusal::Cause::kSiteLink)
            examiner.on_full_link();
          return uplink.on_refusal(datagram, *slot, refusal);
        },
        [&](const Pace& pace) { return uplink.on_pace(datagram, pace); },
        [&](const Haste& haste) { return uplink.on_haste(datagram, haste); },
        [&](const Presence& presence) { chooser.on_presence(datagram, presence); },
        [&](const RollQuestion& asked) { answer_for_roll(datagram.envelope.from, asked); },
        [&](const ExamPing& ping) { examiner.on_answer(datagram, ping); },
        [&](const SizedPing& ping, Bytes /*filling*/) {
          examiner.on_answer(datagram, ping);
          return true;
        },
        [&](std::uint8_t type, Bytes payload) {
          if (type == BitSequence::kType)
            return gathering == nullptr || gate_.on_bit_sequence(*gathering, payload);
          if (type != fronthaul::kRealTimeControl)
            return custody_.from_server(datagram.envelope.from, type, payload);
          const auto section =
              slot ? fronthaul::read_control(payload, *slot, context_.settings.prbs) : std::nullopt;
          return section && uplink.on_grant(datagram, *slot, *section);
        });
  }

  Context context_;
  Custody custody_;
  Planner planner_;
  ClockCheck clock_;
  DownlinkGate gate_;
  SiteDrain drain_;
  SlotTimer ticks_;
  HeldEdition held_;
  TellProgram tell_;
  const Settings* told_;
  node::TenureNumber attended_tenure_ = 0;
  Nanos attended_ = kLongAgo;  ///< as in Knock, on the steady clock
};

}  // namespace

std::size_t kept_memory_bytes(const Settings& settings, int site) {
  return KeptMemory::bytes(settings, site);
}

void forget_kept_memory(MutableBytes kept) { KeptMemory::forget(kept); }

std::unique_ptr<node::Node> make_radio_unit(const Settings& settings, int site, node::Host& host, Mac& mac,
                                            Radio& radio, MutableBytes kept, TellProgram tell) {
  return std::make_unique<RadioUnit>(settings, site, host, mac, radio, kept, std::move(tell));
}

}  // namespace ranpool::site
