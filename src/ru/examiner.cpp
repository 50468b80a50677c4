#include "ru/examiner.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/placement.h"

namespace ranpool::ru {
namespace {

// The bad results of one crash or one stall come within this time, and start no exam.
constexpr Nanos kOneEvent = millis(3);
constexpr Nanos kTroubleIsForgotten = millis(100);
// Longer than a standby covers for an owner that has crashed.
constexpr Nanos kLongestCover = millis(10);
constexpr Nanos kPingEvery = micros(250);
// While one server alone loses pings. One that is only late may be overloaded, and is not pressed.
constexpr Nanos kPressEvery = micros(60);
constexpr std::size_t kPingBytes = node::kLinkOverheadBytes + node::kEnvelopeBytes +
                                   fronthaul::kEcpriOverheadBytes + wire_size<protocol::ExamPing>() +
                                   node::kTagBytes;
constexpr int kPressedRounds = 32;
// Twice the longest time between a busy shard's polls.
constexpr Nanos kLongestWait = micros(400);
// An exam goes on while some server gains a lapse on the others this often.
constexpr Nanos kTimePerLapse = millis(7);
constexpr Nanos kLongestExam = millis(80);
// Under a fault that all share, pings are only more load.
constexpr Nanos kBetweenExams = millis(8);
constexpr Nanos kBetweenSizeExams = millis(500);
constexpr int kCleanExamsBeforeSizes = 3;
constexpr Nanos kOverloadLasts = millis(25);
constexpr Nanos kShortestRest = millis(100);
constexpr Nanos kLongestRest = millis(4000);

}  // namespace

Examiner::Examiner(protocol::Context& context, const SiteRoll& roll)
    : context_(context),
      roll_(roll),
      outbox_(context, NodeId::server(0)),
      patience_(2 * context.settings.fibre_of(context.self.index()) + kLongestWait),
      press_every_(std::max(kPressEvery, affordable_round(context.settings, kPingBytes))),
      ping_every_(std::max(kPingEvery, press_every_)),
      random_(context.self.raw()),
      size_exam_(context, patience_) {
  seats_.reserve(kSeats);
  open_.reserve(patience_ / kPressEvery + 2);
  grow(protocol::Placement(context.settings));
}

void Examiner::grow(const protocol::Placement& placement) {
  ranking_ = placement.ranking(context_.self.index());
  records_.resize(ranking_.size());
  publish();
}

void Examiner::on_bad_result() {
  if (age_ < overloaded_until_) return;
  if (std::exchange(last_trouble_, age_) < age_ - kTroubleIsForgotten) trouble_began_ = age_;
  has_cause_ |= age_ > trouble_began_ + kOneEvent;
}

// Stalls that keep step with the echoes leave no gap between them, and the standby hides all else.
void Examiner::on_cover() {
  if (age_ < overloaded_until_) return;
  if (std::exchange(last_cover_, age_) < age_ - kOneEvent) covers_began_ = age_;
  has_cause_ |= age_ > covers_began_ + kLongestCover;
}

void Examiner::on_overload() { overloaded_until_ = age_ + kOverloadLasts; }

void Examiner::on_presence(NodeId server, const protocol::Presence& presence) {
  using protocol::Presence;
  if (!presence.shows(Presence::kLosesPackets | Presence::kStalls)) return;
  if (!is_sick(server)) {
    avoid(server, false,
          presence.shows(Presence::kStalls) ? "it says that its host stalls"
                                            : "it says that it loses packets to or from other servers");
  }
  Nanos& retrial = records_[server.index()].retrial;
  if (retrial > age_ + kShortestRest / 2) return;
  retrial = age_ + kShortestRest;
  publish();
}

void Examiner::seat(NodeId server) {
  if (seats_.size() < kSeats && (!roll_.exists() || roll_.has(server)) &&
      std::ranges::find(seats_, server, &Seat::server) == seats_.end())
    seats_.push_back({server});
}

NodeId Examiner::seat_for_retrial() {
  const auto due = std::ranges::min_element(records_, {}, &Record::retrial);
  const NodeId server = NodeId::server(static_cast<int>(due - records_.begin()));
  if (roll_.exists() && !roll_.has(server)) *due = {};
  // For the case that it has to wait for another SizeExam, or that its own has no result.
  if (due->is_by_size) due->retrial = age_ + (size_exam_.is_on() ? kShortestRest : kLongestRest);
  seat(server);
  publish();
  return due->is_by_size ? server : NodeId{};
}

void Examiner::start_size_exam(NodeId retried) {
  if (size_exam_.is_on()) return;
  // A sick member of the pair is no measure for others, and its failure would end the exam before any passed.
  for (const Seat& seat : seats_) {
    if (seat.server == retried || !is_sick(seat.server)) size_exam_.seat(seat.server, seat.server == retried);
  }
}

void Examiner::on_plan(protocol::Pair pair) {
  age_ += kSlotTime;
  if (!seats_.empty() || age_ < next_exam_) return;
  if (!std::exchange(has_cause_, false) && age_ < next_retrial_) return;
  seat(pair.owner);
  seat(pair.standby);
  const bool is_retrial = age_ >= next_retrial_;
  const NodeId retried_by_size = is_retrial ? seat_for_retrial() : NodeId{};
  for (const NodeId server : ranking_) {
    if (!is_sick(server)) seat(server);
  }
  if (is_retrial || age_ < overloaded_until_ || age_ > next_exam_ + kTroubleIsForgotten) clean_exams_ = 0;
  if (retried_by_size || (clean_exams_ >= kCleanExamsBeforeSizes && age_ >= next_size_exam_))
    start_size_exam(retried_by_size);
  context_.count(node::Counter::exams);
  rounds_ = 0;
  exam_began_ = age_;
  next_ping_ = context_.now;
}

void Examiner::on_answer(const node::Datagram& datagram, const protocol::ExamPing& ping) {
  const auto seat = std::ranges::find(seats_, datagram.envelope.from, &Seat::server);
  if (seat == seats_.end()) return;
  seat->heard = datagram.arrived;
  const auto round = std::ranges::find(open_, ping.sent, &Round::sent);
  if (round != open_.end() && datagram.arrived <= round->sent + patience_) {
    round->answered[seat - seats_.begin()] = true;
  } else {
    ++seat->late;
  }
}

// One silence, however long, is a crash or a stall. It says nothing of the server once that is back.
void Examiner::score(const Round& round) {
  ++rounds_;
  for (std::size_t place = 0; place < seats_.size(); ++place) {
    Seat& seat = seats_[place];
    if (round.answered[place]) {
      seat.lost = seat.lapses - seat.late;
      seat.same_fault_until = kLongAgo;
      continue;
    }
    ++seat.lapses;
    seat.last_lapse = rounds_;
    const bool is_silent = seat.same_fault_until != kLongAgo && seat.heard <= round.sent - 3 * ping_every_;
    if (round.sent < seat.same_fault_until || is_silent) continue;
    ++seat.faults;
    seat.same_fault_until = round.sent + ping_every_;
  }
}

std::optional<int> Examiner::usual_lapses(const Seat& judged) const {
  return median_lapses(seats_, judged, [](const Seat& other) { return other.heard != kLongAgo; });
}

int Examiner::evidence(const Seat& seat) const {
  return exam_began_ < overloaded_until_ ? std::min(seat.lost, seat.faults) : seat.faults;
}

// A busy host holds up any process now and then, so lateness counts half, and only if it is common.
int Examiner::proof(const Seat& seat) const {
  return std::max(std::min(seat.lost, seat.faults), 4 * seat.lapses >= rounds_ ? evidence(seat) / 2 : 0);
}

bool Examiner::judge() {
  const Nanos lasted = age_ - exam_began_;
  bool goes_on = lasted < kTimePerLapse;
  for (const Seat& seat : seats_) {
    const std::optional<int> usual = usual_lapses(seat);
    if (!usual) continue;
    const Record& record = records_[seat.server.index()];
    const bool is_retried = record.retrial <= age_ && !record.is_by_size;
    if (is_sick(seat.server) && !is_retried) continue;
    const int lapses = is_retried ? seat.lapses : evidence(seat);
    if (is_far_worse(is_retried ? lapses : proof(seat), *usual)) {
      fail(seat, *usual);
      // Another may be sick too, and keeps its count.
      goes_on = true;
    } else if (!is_retried) {
      goes_on |= lapses - 2 * *usual >= lasted / kTimePerLapse;
    } else if (rounds_ >= kRoundsToPass && is_as_good(lapses, *usual)) {
      pass(seat.server);
    } else if (lasted < kLongestExam) {
      goes_on = true;
    } else {
      fail(seat, *usual);
    }
  }
  return goes_on && lasted < kLongestExam;
}

// It varies at random, so that pings keep step with no fault.
Nanos Examiner::ping_interval() {
  const bool presses = std::ranges::any_of(seats_, [&](const Seat& seat) {
    const std::optional<int> usual = usual_lapses(seat);
    return usual && !is_sick(seat.server) && seat.lost > kMultiple * *usual &&
           rounds_ < seat.last_lapse + kPressedRounds;
  });
  const Nanos least = presses ? press_every_ : ping_every_;
  return least + static_cast<Nanos>(random_() % (least / 2));
}

void Examiner::fail(const Seat& seat, int usual) {
  avoid(seat.server, false,
        fmt::format("it lost or delayed {} of {} pings, and other servers {}", seat.lapses, rounds_, usual));
}

void Examiner::fail(const SizeExam::Result& result) {
  avoid(result.server, true,
        fmt::format("it lost {} of {} pings of full size, and other servers {}. Check its cable and MTU",
                    result.lapses, result.rounds, result.usual));
}

void Examiner::avoid(NodeId server, bool is_by_size, const std::string& why) {
  if (!is_sick(server)) {
    context_.count(node::Counter::servers_found_sick);
    context_.host.log(true, fmt::format("{} is sick, and is avoided: {}", server.name(), why));
  }
  clean_exams_ = 0;
  Record& record = records_[server.index()];
  const bool is_relapse = age_ < record.failed + 2 * kLongestRest;
  const Nanos rest = is_relapse ? std::min(2 * record.rest, kLongestRest) : kShortestRest;
  record = {.retrial = age_ + rest, .rest = rest, .failed = age_, .is_by_size = is_by_size};
  publish();
}

void Examiner::pass(NodeId server) {
  records_[server.index()].retrial = kNever;
  context_.host.log(false, fmt::format("{} answers as well as the others again", server.name()));
  publish();
}

void Examiner::publish() {
  next_retrial_ = std::ranges::min_element(records_, {}, &Record::retrial)->retrial;
  const auto first = std::ranges::find_if(ranking_, [&](NodeId server) { return is_sick(server); });
  context_.counters.set(node::Counter::sick_server, first == ranking_.end() ? 0 : first->index() + 1);
}

void Examiner::end_exam() {
  // A link that loses or delays small pings to most servers explains the bad results, and has no room for
  // more.
  const auto clean = std::ranges::count(seats_, 0, &Seat::lapses);
  clean_exams_ = 2 * clean >= std::ssize(seats_) ? std::min(clean_exams_ + 1, kCleanExamsBeforeSizes) : 0;
  seats_.clear();
  open_.clear();
  next_exam_ = age_ + kBetweenExams;
}

Nanos Examiner::on_time() {
  if (size_exam_.is_on()) next_size_exam_ = age_ + kBetweenSizeExams;
  const std::optional<SizeExam::Result> result = size_exam_.on_time();
  if (result && result->is_sick) fail(*result);
  if (result && !result->is_sick) pass(result->server);
  return std::min(run_exam(), size_exam_.next_turn());
}

Nanos Examiner::run_exam() {
  if (seats_.empty()) return kNever;
  const Nanos now = context_.now;
  // Not if the clock was set back.
  bool goes_on = now + 2 * ping_every_ >= next_ping_;
  if (goes_on && now < next_ping_) return next_ping_;
  while (goes_on && !open_.empty() && open_.front().sent + patience_ <= now) {
    score(open_.front());
    open_.erase(open_.begin());
    goes_on = judge();
  }
  if (!goes_on) {
    end_exam();
    return kNever;
  }
  open_.push_back({now});
  // A full queue or a policer takes the last of a round, so each seat is last in its turn.
  const std::size_t first = rounds_ + open_.size();
  for (std::size_t place = first; place < first + seats_.size(); ++place) {
    outbox_.readdress(seats_[place % seats_.size()].server);
    outbox_.add(protocol::ExamPing{now});
    outbox_.flush();
  }
  return next_ping_ = now + ping_interval();
}

}  // namespace ranpool::ru
