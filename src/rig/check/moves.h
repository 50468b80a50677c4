#pragma once

#include <span>

#include "rig/check/event_range.h"
#include "rig/check/resumptions.h"

namespace ranpool::rig {

/// The sites that another upper node has had than the one that they are dealt to. What their application was
/// told lies in several histories, and is put in the order in which the nodes read the ledger.
class Moves {
 public:
  /// From one reading of the ledger to that node's next. A node that was fenced may have gone on after its
  /// successor began, and the successor's resumption takes that back.
  struct Spell {
    const history::Stream* stream = nullptr;
    Nanos found = 0;
    std::vector<std::uint8_t> records = {};
    Resumption resumption = {};
  };

  /// The arguments outlive it.
  Moves(const protocol::Settings& settings, std::span<const history::Stream> streams);

  const std::map<int, std::vector<Spell>>& sites() const { return sites_; }
  /// Whether an upper node's event is in one of the spells.
  template <typename Event>
  bool has(const Event& event) const {
    return sites_.contains(site_of(event));
  }
  /// Of the spell that this event of that stream begins, or null.
  const Resumption* resumption_at(const history::Stream& stream, const history::Noted& found) const;

 private:
  /// Whose ledger the event changes or finds, or -1.
  template <typename Event>
  int site_of(const Event& event) const {
    if constexpr (std::is_same_v<Event, history::Noted>) {
      return event.site;
    } else if constexpr (requires { event.ledger; }) {
      return event.ledger != 0 ? settings_.site_of_user(event.user) : -1;
    } else {
      return -1;
    }
  }
  void gather(const history::Stream& stream);
  void resume(std::vector<Spell>& spells) const;

  const protocol::Settings& settings_;
  std::map<int, std::vector<Spell>> sites_;
};

}  // namespace ranpool::rig
