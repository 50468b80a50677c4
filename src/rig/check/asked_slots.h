#pragma once

#include <map>
#include <vector>

#include "history/events.h"

namespace ranpool::rig {

/// The slots for which an upper node's application was asked, and so had its chance to submit.
class AskedSlots {
 public:
  /// In the order of the node's history.
  void on(const history::Asked& asked);
  void on(const history::Submit& submit);
  void on(const history::Served& served);
  void end_life();
  /// Adds the slots in which a node that is finished was asked for that site.
  void add_site(const AskedSlots& node, int site, bool is_dealt_to_it);
  void finish();

  /// The first slot of the range that is known not to have been asked for, or else `to`. Nothing is known of
  /// an earlier release's lives.
  Slot first_missed(Slot from, Slot to) const;
  Slot count() const;
  /// Only the rig's traffic model announces each of its lives.
  bool is_modelled() const { return is_modelled_; }

 private:
  struct Span {
    Slot from;
    Slot to;
  };

  bool is_recorded_ = false;
  bool is_modelled_ = false;
  Slot known_from_ = 0;
  std::vector<Span> spans_;
  // By site, and only of a node that shares its storage.
  std::map<int, std::vector<Span>> served_;
  std::map<int, Slot> serving_;
  std::vector<Span> unshared_;  ///< in which it had the sites that are dealt to it
};

}  // namespace ranpool::rig
