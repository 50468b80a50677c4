#pragma once

#include <span>
#include <string>

#include "history/format.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// Appends one node's events to a text, as JSON lines.
class EventLines {
 public:
  /// A `life` of 0 is unknown, and left out.
  EventLines(const protocol::Settings& settings, NodeId node, Life life, std::string& out)
      : settings_(settings), node_(node.name()), life_(life), out_(out) {}

  /// `with_sending` also gives when its last sample left, if it did.
  void add(const history::StoredAttempt& event, bool with_sending = false);
  void add(const history::Hold& event);
  void add(const history::Acknowledge& event);
  void add(const history::Takeover& event);
  void add(const history::Combine& event);
  void add(const history::Deliver& event);
  void add(const history::Gap& event);
  void add(const history::Rewind& event);
  void add(const history::Recovered& event);
  void add(const history::Noted& event);
  void add(const history::Forgot& event);
  void add(const history::Ending& event);
  void add(const history::Air& event);
  void add(const history::Late& event);
  void add(const history::PlaysLoss& event);
  void add(const history::LostPacket& event);
  void add(const history::Start& event);
  /// A whole downlink slot, with the digest that it should have on the air.
  void add_submission(CarrierId carrier, Slot slot, std::uint64_t digest);

  /// A start found that the application had lost so many of the carrier's latest calls.
  void add_undo(CarrierId carrier, std::size_t calls, Nanos t);

  void set_life(Life life) { life_ = life; }

 private:
  std::uint64_t user_of(const auto& event) const;
  void line(std::string_view event, const auto& format, const auto&... values);

  const protocol::Settings& settings_;
  std::string node_;
  Life life_;
  std::string& out_;
};

}  // namespace ranpool::rig
