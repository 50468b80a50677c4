#include "ru/radio_unit.h"

#include "protocol/clock_check.h"
#include "protocol/knock_messages.h"
#include "protocol/roll_messages.h"
#include "protocol/subject.h"
#include "ru/downlink_gate.h"
#include "ru/site_drain.h"
#include "ru/uplink.h"

namespace ranpool::ru {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): this file routes its messages

constexpr std::size_t kMegabyte = std::size_t{1} << 20;

class RadioUnit final : public node::Node {
 public:
  RadioUnit(const Settings& settings, int site, node::Host& host, Mac& mac, Radio& radio, MutableBytes kept,
            TellProgram tell)
      : context_(settings, NodeId::site(site), host,
                 32 * kMegabyte * settings.carriers_per_site + KeptSamples::arena_bytes(kept.size()),
                 kMegabyte * settings.carriers_per_site),
        custody_(context_, mac, kept),
        examiner_(context_, custody_.roll()),
        chooser_(context_, custody_.roll(), examiner_),
        uplink_(context_, mac, radio, chooser_, custody_),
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
    if (gate_.take_loss()) examiner_.on_bad_result();
    return std::min({wake, uplink_.on_time(), custody_.on_time(), examiner_.on_time()});
  }

 private:
  void follow_configuration() {
    const int site = context_.self.index();
    if (const Edition* later = context_.later_edition()) {
      context_.adopt(later->widest);
      examiner_.grow(later->placement);
      chooser_.grow(later->placement);
      uplink_.grow();
      clock_.grow();
      held_.hold(*later, true);
    }
    const Edition* due = held_.tick();
    if (due == nullptr || have_same_carriers(*told_, due->exact, site, site + 1)) return;
    told_ = &due->exact;
    uplink_.follow_cells(due->exact);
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

  node::Term attended_term(Nanos now) const { return now < attended_ + Knock::kLasts ? attended_term_ : 0; }

  bool answer_knock(const node::Datagram& datagram) {
    const Nanos now = context_.steady(context_.now);
    const auto read = [&](std::uint8_t type, Bytes payload) {
      return type == Knock::kType && for_each_entry<Knock>(payload, [&](const Knock& knock) {
               if (knock.term == 0 || knock.term < attended_term(now)) return;
               attended_term_ = knock.term;
               attended_ = now;
             });
    };
    if (datagram.envelope.from.kind() != NodeKind::kUpper ||
        !fronthaul::for_each_message(datagram.messages, read))
      return false;
    Outbox answer(context_, datagram.envelope.from);
    answer.add(Knock{attended_term(now)});
    answer.flush();
    return true;
  }

  void answer_for_roll(NodeId server, const RollQuestion& question) {
    const bool lacks_it = custody_.run().is_serving() && !custody_.roll().has(server);
    Outbox answer(context_, server);
    answer.add(RollAnswer{question, lacks_it ? RollAnswer::Word::kNotYet : RollAnswer::Word::kYes});
    answer.flush();
  }

  bool from_server(const node::Datagram& datagram) {
    custody_.hear_server(datagram.envelope);
    std::optional<Slot> slot;
    DownlinkGate::Gathering* gathering = nullptr;
    return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
      switch (type) {
        case RollQuestion::kType:
          return for_each_entry<RollQuestion>(
              payload, [&](const RollQuestion& asked) { answer_for_roll(datagram.envelope.from, asked); });
        case SlotContext::kType:
          return for_each_entry<SlotContext>(payload, [&](const SlotContext& context) {
            if (!is_plausible(context.slot)) return false;
            slot = context.slot;
            gathering = context.submitter == 0 ? nullptr : gate_.open(context, datagram);
            if (context.submitter != 0 && gathering == nullptr) examiner_.on_bad_result();
            if (gathering != nullptr && datagram.envelope.from == chooser_.pair().standby)
              examiner_.on_cover();
            return true;
          });
        case fronthaul::kRealTimeControl: {
          const auto section =
              slot ? fronthaul::read_control(payload, *slot, context_.settings.prbs) : std::nullopt;
          return section && uplink_.on_grant(datagram, *slot, *section);
        }
        case BitSequence::kType:
          return gathering == nullptr || gate_.on_bit_sequence(*gathering, payload);
        case Refusal::kType:
          return slot && for_each_entry<Refusal>(payload, [&](const auto& refusal) {
                   if (refusal.cause == Refusal::Cause::kCores || refusal.cause == Refusal::Cause::kPort)
                     examiner_.on_overload();
                   if (refusal.cause == Refusal::Cause::kCores) chooser_.on_refusal_for_cores();
                   if (refusal.cause == Refusal::Cause::kLink || refusal.cause == Refusal::Cause::kSiteLink)
                     examiner_.on_full_link();
                   return uplink_.on_refusal(datagram, *slot, refusal);
                 });
        case Pace::kType:
          return for_each_entry<Pace>(payload,
                                      [&](const auto& pace) { return uplink_.on_pace(datagram, pace); });
        case Haste::kType:
          return for_each_entry<Haste>(payload,
                                       [&](const auto& haste) { return uplink_.on_haste(datagram, haste); });
        case Verdict::kType:
          return for_each_entry<Verdict>(payload, [&](const auto& verdict) {
            return is_plausible(verdict.attempt.slot) && uplink_.on_verdict(datagram, verdict);
          });
        case Measurement::kType:
          return for_each_entry<Measurement>(payload, [&](const auto& measured) {
            return is_plausible(measured.attempt.slot) && uplink_.on_measurement(measured);
          });
        case Presence::kType:
          return for_each_entry<Presence>(
              payload, [&](const auto& presence) { chooser_.on_presence(datagram, presence); });
        case ExamPing::kType:
          return for_each_entry<ExamPing>(payload,
                                          [&](const auto& ping) { examiner_.on_answer(datagram, ping); });
        case SizedPing::kType:
          return for_each_entry<SizedPing>(payload, [&](const auto& ping, Bytes /*filling*/) {
            examiner_.on_answer(datagram, ping);
            return true;
          });
        default:
          return custody_.from_server(datagram.envelope.from, type, payload);
      }
    });
  }

  Context context_;
  Custody custody_;
  Examiner examiner_;
  PairChooser chooser_;
  Uplink uplink_;
  ClockCheck clock_;
  DownlinkGate gate_;
  SiteDrain drain_;
  SlotTimer ticks_;
  HeldEdition held_;
  TellProgram tell_;
  const Settings* told_;
  node::Term attended_term_ = 0;
  Nanos attended_ = kLongAgo;  ///< as in Knock, on the steady clock
};

}  // namespace

std::size_t kept_memory_bytes(const Settings& settings) { return KeptMemory::bytes(settings); }

void forget_kept_memory(MutableBytes kept) { KeptMemory::forget(kept); }

std::unique_ptr<node::Node> make_radio_unit(const Settings& settings, int site, node::Host& host, Mac& mac,
                                            Radio& radio, MutableBytes kept, TellProgram tell) {
  return std::make_unique<RadioUnit>(settings, site, host, mac, radio, kept, std::move(tell));
}

}  // namespace ranpool::ru
