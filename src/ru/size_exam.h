#pragma once

#include <vector>

#include "base/random.h"
#include "protocol/exam_messages.h"
#include "protocol/outbox.h"

namespace ranpool::ru {

/// Finds a server that loses full packets and passes small ones, as with a bad cable or too small an MTU.
///
/// One server after another gets a full ping and then a small one. It has a lapse if only the small one comes
/// back, so a stall or a crash is none. Full pings take much of the link, so this exam is slow.
class SizeExam {
 public:
  struct Result {
    NodeId server;
    bool is_sick = false;
    int lapses = 0;
    int rounds = 0;
    int usual = 0;  ///< the others' lapses
  };

  SizeExam(protocol::Context& context, Nanos patience);

  bool is_on() const { return !seats_.empty(); }
  /// The first seat starts the exam. A server that `is_retried` is sick unless it shows that it is well.
  void seat(NodeId server, bool is_retried);
  void on_answer(NodeId server, const protocol::SizedPing& ping);
  /// Sends what is due. A result ends the exam, and so does finding nothing.
  std::optional<Result> on_time();
  Nanos next_turn() const { return is_on() ? next_ping_ : kNever; }

 private:
  struct Seat {
    NodeId server;
    bool is_retried = false;
    int rounds = 0;  ///< in which the small ping came back
    int lapses = 0;
    Nanos sent = kLongAgo;  ///< its last two pings
    bool has_small = false;
    bool has_full = false;
  };

  std::optional<int> usual_lapses(const Seat& judged) const;
  std::optional<Result> judge(const Seat& seat) const;
  bool is_over() const;
  void ping(Seat& seat);

  protocol::Context& context_;
  protocol::Outbox outbox_;
  Nanos round_time_;
  Random random_;
  std::vector<Seat> seats_;
  int turns_ = 0;
  Nanos next_ping_ = 0;
};

}  // namespace ranpool::ru
