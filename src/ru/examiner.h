#pragma once

#include <array>
#include <vector>

#include "base/random.h"
#include "protocol/exam_messages.h"
#include "protocol/outbox.h"
#include "ru/exam_rule.h"
#include "ru/site_roll.h"
#include "ru/size_exam.h"

namespace ranpool::ru {

/// Finds the servers that are *sick*: they answer, but lose or delay far more than the others do.
///
/// A bad result does not say whose fault it is, and a server outside the pair has no results to compare. So
/// bad results that recur start an *exam*, in which the pair and two others get the same pings at the same
/// instants. A sick server is examined again ever more seldom, and stays sick until it passes.
///
/// Those pings are small. If bad results go on while exams find nothing, a SizeExam runs beside them.
class Examiner {
 public:
  Examiner(protocol::Context& context, const SiteRoll& roll);
  void grow(const protocol::Placement& placement);

  /// Something that the pair owed the site came late, or not at all.
  void on_bad_result();
  /// The standby has sent downlink in its owner's place.
  void on_cover();
  /// A server has refused work for want of time. For a while, lateness is no sign of sickness, and loss alone
  /// counts.
  void on_overload();
  /// A server has refused work for want of room on a link, so there is none for full pings either.
  void on_full_link() { clean_exams_ = 0; }
  /// An attempt had no verdict by its deadline. Overload does not cause that, and one is enough.
  void on_miss() { has_cause_ = true; }
  /// A server that calls itself sick needs no exam, and gets no retrial while it does.
  void on_presence(NodeId server, const protocol::Presence& presence);
  /// Once a slot. Starts an exam if one is due.
  void on_plan(protocol::Pair pair);
  void on_answer(const node::Datagram& datagram, const protocol::ExamPing& ping);
  void on_answer(const node::Datagram& datagram, const protocol::SizedPing& ping) {
    size_exam_.on_answer(datagram.envelope.from, ping);
  }
  Nanos on_time();
  bool is_sick(NodeId server) const { return records_[server.index()].retrial != kNever; }

 private:
  /// Its times are by `age_`.
  struct Record {
    Nanos retrial = kNever;
    Nanos rest = 0;
    Nanos failed = kLongAgo;
    bool is_by_size = false;  ///< it failed a SizeExam, so it must pass one
  };
  struct Seat {
    NodeId server;
    int lapses = 0;      ///< pings that it did not answer in time
    int late = 0;        ///< those that it answered after all
    int lost = 0;        ///< the rest, as of its last answer in time
    int faults = 0;      ///< lapses that tell something new
    int last_lapse = 0;  ///< its round
    Nanos same_fault_until = kLongAgo;
    Nanos heard = kLongAgo;
  };
  struct Round {
    Nanos sent = 0;
    std::array<bool, kSeats> answered = {};
  };

  void seat(NodeId server);
  /// Seats the sick server whose retrial is due first. Returns it if it must pass a SizeExam.
  NodeId seat_for_retrial();
  void start_size_exam(NodeId retried);
  void end_exam();
  Nanos run_exam();
  void score(const Round& round);
  /// The median of the others' lapses, if any other has answered.
  std::optional<int> usual_lapses(const Seat& judged) const;
  /// Returns whether the exam must go on.
  bool judge();
  /// The lapses that keep an exam going, and those that a server fails by.
  int evidence(const Seat& seat) const;
  int proof(const Seat& seat) const;
  Nanos ping_interval();
  void fail(const Seat& seat, int usual);
  void fail(const SizeExam::Result& result);
  void avoid(NodeId server, bool is_by_size, const std::string& why);
  void pass(NodeId server);
  void publish();

  protocol::Context& context_;
  const SiteRoll& roll_;
  protocol::Outbox outbox_;
  Nanos patience_;
  Nanos press_every_;
  Nanos ping_every_;
  Random random_;
  SizeExam size_exam_;
  std::vector<NodeId> ranking_;
  std::vector<Record> records_;  ///< by server
  std::vector<Seat> seats_;      ///< empty between exams
  std::vector<Round> open_;      ///< oldest first
  int rounds_ = 0;               ///< scored in this exam
  int clean_exams_ = 0;          ///< in a row, in which most servers lost nothing
  bool has_cause_ = false;
  Nanos next_ping_ = 0;
  Nanos age_ = 0;  ///< counted in plans, so that no step of the clock changes a rest
  Nanos trouble_began_ = kLongAgo;
  Nanos last_trouble_ = kLongAgo;
  Nanos covers_began_ = kLongAgo;
  Nanos last_cover_ = kLongAgo;
  Nanos overloaded_until_ = kLongAgo;
  Nanos exam_began_ = 0;
  Nanos next_exam_ = 0;
  Nanos next_size_exam_ = 0;
  Nanos next_retrial_ = kNever;
};

}  // namespace ranpool::ru
