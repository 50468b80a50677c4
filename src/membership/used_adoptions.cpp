#include "membership/used_adoptions.h"

#include <fmt/format.h>

#include <sstream>

namespace ranpool::membership {

void UsedAdoptions::note(const TurnBook& before, const TurnBook& after) {
  for (const auto& [site, turn] : before.turns) {
    if (turn.adoption.id != 0 && after.turns.at(site).adoption.id == 0 &&
        ids_.insert(turn.adoption.id).second)
      is_saved_ = false;
  }
  try {
    is_saved_ = is_saved_ || !saved_ ||
                saved_->replace(saved_->read({}), fmt::format("{:x}\n", fmt::join(ids_, "\n")), {});
  } catch (const std::runtime_error&) {
    // A full disk must not keep a node from its turns. The next call tries again.
    is_saved_ = false;
  }
}

void UsedAdoptions::take_from(TurnBook& book) {
  for (auto& [site, turn] : book.turns) {
    if (turn.adoption.id == 0) continue;
    if (saved_ && !is_read_) {
      std::istringstream lines(saved_->read({}).text.value_or(""));
      for (std::uint64_t id = 0; lines >> std::hex >> id;) ids_.insert(id);
      is_read_ = true;
    }
    if (ids_.contains(turn.adoption.id)) turn.adoption = {};
  }
}

}  // namespace ranpool::membership
