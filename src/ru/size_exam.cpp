#include "ru/size_exam.h"

#include "ru/exam_rule.h"

namespace ranpool::ru {
namespace {

using protocol::SizedPing;

// A round takes up to half as long again. Four seats then take about 115 Mbit/s each way, at an MTU of 9000.
constexpr Nanos kShortestRound = millis(2);
constexpr int kMostRounds = 400;

}  // namespace

SizeExam::SizeExam(protocol::Context& context, Nanos patience)
    : context_(context),
      outbox_(context, NodeId::server(0)),
      round_time_(
          std::max({kShortestRound, affordable_round(context.settings, context.settings.mtu), patience})),
      random_(context.self.raw()) {
  seats_.reserve(kSeats);
}

void SizeExam::seat(NodeId server, bool is_retried) {
  seats_.push_back({server, is_retried});
  turns_ = 0;
  next_ping_ = context_.now;
}

void SizeExam::on_answer(NodeId server, const SizedPing& ping) {
  const auto seat = std::ranges::find(seats_, server, &Seat::server);
  if (seat == seats_.end() || ping.sent != seat->sent) return;
  (ping.length == 0 ? seat->has_small : seat->has_full) = true;
}

// One that has fallen silent has no more lapses, and must not make a shared fault look like another's own.
std::optional<int> SizeExam::usual_lapses(const Seat& judged) const {
  return median_lapses(seats_, judged, [&](const Seat& other) { return 2 * other.rounds > judged.rounds; });
}

std::optional<SizeExam::Result> SizeExam::judge(const Seat& seat) const {
  const std::optional<int> usual = usual_lapses(seat);
  if (!usual) return std::nullopt;
  const bool is_sick = is_far_worse(seat.lapses, *usual);
  const bool is_well = seat.is_retried && seat.rounds >= kRoundsToPass && is_as_good(seat.lapses, *usual);
  if (!is_sick && !is_well) return std::nullopt;
  return Result{seat.server, is_sick, seat.lapses, seat.rounds, *usual};
}

bool SizeExam::is_over() const {
  const auto is_in_doubt = [&](const Seat& seat) {
    const std::optional<int> usual = usual_lapses(seat);
    return usual && seat.rounds > 0 && (seat.is_retried || !is_as_good(seat.lapses, *usual));
  };
  const int rounds = turns_ / static_cast<int>(seats_.size());
  return rounds > kMostRounds || (rounds > kRoundsToPass && std::ranges::none_of(seats_, is_in_doubt));
}

void SizeExam::ping(Seat& seat) {
  using Word = std::uint32_t;
  const std::size_t room = protocol::fronthaul_limit(context_.settings) - node::kEnvelopeBytes -
                           fronthaul::kEcpriOverheadBytes - wire_size<SizedPing>();
  const std::size_t filling = room - room % sizeof(Word);
  seat.sent = context_.now;
  seat.has_small = seat.has_full = false;
  outbox_.readdress(seat.server);
  // Random, as samples are: some faults spare a packet of zeros.
  WireWriter out = outbox_.add(SizedPing{seat.sent, static_cast<std::uint16_t>(filling)}, filling);
  for (std::size_t at = 0; at < filling; at += sizeof(Word)) out.put(static_cast<Word>(random_()));
  outbox_.flush();
  outbox_.add(SizedPing{seat.sent});
  outbox_.flush();
}

std::optional<SizeExam::Result> SizeExam::on_time() {
  // A clock that was set back must not hold the exam up.
  if (!is_on() || (context_.now < next_ping_ && next_ping_ < context_.now + 2 * round_time_))
    return std::nullopt;
  Seat& seat = seats_[turns_++ % seats_.size()];
  seat.rounds += seat.has_small ? 1 : 0;
  seat.lapses += seat.has_small && !seat.has_full ? 1 : 0;
  const std::optional<Result> result = judge(seat);
  if (result || is_over()) {
    seats_.clear();
    return result;
  }
  ping(seat);
  // It varies at random, so that pings keep step with no fault.
  const Nanos least = round_time_ / std::ssize(seats_);
  next_ping_ = context_.now + least + static_cast<Nanos>(random_() % (least / 2));
  return std::nullopt;
}

}  // namespace ranpool::ru
