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
  if (roll_.empty()) roll_ = ledger_.roll();
  until_ = boots_.now() + Witnesses::kSilent;
  return false;
}

void OwnWord::tick() {
  if (roll_.empty() || (boots_.now() + ledger_.site()) % kSlotsPerLook != 0) return;
  const Witnesses servers = Witnesses::by_greetings(context_.settings, roll_, boots_);
  if (servers.are_enough() && boots_.now() <= until_) return;
  roll_.clear();
  if (servers.are_enough()) return;
  context_.count(node::Counter::vouched_by_site_alone);
  context_.host.log(
      true, fmt::format("{} has paused or restarted, and only its own word says that it acknowledged nothing "
                        "meanwhile. {} Nothing is lost, unless its host was put back from a snapshot",
                        NodeId::site(ledger_.site()).name(), servers.describe()));
}

}  // namespace ranpool::upper
