#include "upper/own_word.h"

#include <fmt/core.h>

namespace ranpool::upper {
namespace {
constexpr Slot kSlotsPerLook = 16;
}  // namespace

bool OwnWord::on_skip(RunId run, std::uint32_t pauses) {
  if (run == run_ && pauses <= pauses_) return roll_.empty();
  run_ = run;
  pauses_ = pauses;
  begin();
  return false;
}

void OwnWord::begin() {
  if (roll_.empty()) roll_ = ledger_.roll();
  until_ = boots_.now() + Witnesses::kSilent;
  note(std::max(ledger_.head().skip, Head::Skip::kUnjudged));
}

void OwnWord::note(Head::Skip skip) {
  Head head = ledger_.head();
  head.skip = skip;
  ledger_.set_head(head);
}

void OwnWord::note_restarts() {
  if (!roll_.empty() && !witnesses().restarted.empty()) note(Head::Skip::kBesideARestart);
}

void OwnWord::tick() {
  if (roll_.empty() && inherited_ != Head::Skip::kNone) begin();
  if (roll_.empty() || (boots_.now() + ledger_.site()) % kSlotsPerLook != 0) return;
  const Witnesses servers = witnesses();
  // The roll no longer shows the server that the last life had seen restart, so any other may be the second.
  const bool is_covered =
      inherited_ == Head::Skip::kBesideARestart ? servers.others.is_empty() : servers.are_enough();
  if (is_covered && boots_.now() <= until_) return;
  roll_.clear();
  note(inherited_ = Head::Skip::kNone);
  if (is_covered) return;
  context_.count(node::Counter::vouched_by_site_alone);
  context_.host.log(
      true, fmt::format("{} has paused or restarted, and only its own word says that it acknowledged nothing "
                        "meanwhile. {} Nothing is lost, unless its host was put back from a snapshot",
                        NodeId::site(ledger_.site()).name(), servers.describe()));
}

}  // namespace ranpool::upper
