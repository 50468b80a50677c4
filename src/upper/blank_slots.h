#pragma once

#include <deque>

#include "protocol/aired_messages.h"
#include "protocol/outbox.h"
#include "upper/application.h"

namespace ranpool::upper {

/// Counts which of one site's downlink slots had data and did not go on the air, and tells the application if
/// it wants to know.
class BlankSlots {
 public:
  /// The arguments outlive it.
  BlankSlots(protocol::Context& context, int site, Application& application);

  /// For each slot that is handed in. `carriers` has a bit for each that the application gave blocks for,
  /// whether or not they were sent. `site` is the boot that they are meant for, or 0 if none can air them.
  void on_data(Slot slot, std::uint16_t carriers, Boot site);
  /// For the site's answer. Returns whether it was good.
  bool on_datagram(const node::Datagram& datagram);
  bool is_waiting() const { return !unanswered_.empty(); }
  /// Once a slot.
  void tick();
  /// Tells of the unanswered slots before this one, as not certain.
  void stop_waiting(Slot before);

 private:
  struct HandedIn : protocol::Aired {
    Boot site = 0;
  };

  void tell(const protocol::Aired& blank, bool is_certain);

  protocol::Context& context_;
  Application& application_;
  bool is_wanted_;
  protocol::Outbox outbox_;
  protocol::AskAired ask_;
  std::deque<HandedIn> unanswered_;  ///< oldest first; a site's memory bounds it
  Slot asked_ = slot_at(kLongAgo);
};

}  // namespace ranpool::upper
