// What only the histories of releases before 0.7.0 have: one cursor a place, and users that were set aside.
#include "rig/check/delivery_check.h"
#include "rig/check/event_range.h"

namespace ranpool::rig {

namespace {

/// The generation that the place's cursor was in.
Generation open_generation(Ledger::UsersOfPlace& place) {
  const Ledger::User& last = place.users[place.generation];
  return place.generation + (last.is_over() || last.is_aside ? 1 : 0);
}

void pass_users_before(Ledger::UsersOfPlace& place, Generation generation) {
  for (auto at = place.users.lower_bound(place.generation); at != place.users.lower_bound(generation); ++at)
    at->second.is_passed = !at->second.is_aside;
  place.generation = generation;
}

}  // namespace

bool DeliveryCheck::move_place(BlockId id) {
  Ledger::UsersOfPlace& place = ledger_.place(id.user);
  const Generation generation = generation_of(id.seq);
  User& own = place.users[generation];
  if (generation < place.generation && !own.is_aside) own.is_passed = true;
  if (generation <= place.generation) return true;
  // An end may skip generations.
  if (open_generation(place) == place.generation &&
      (place.generation == 0 || place.users[place.generation].cursor > 0))
    return false;
  pass_users_before(place, generation);
  return true;
}

// What the application had from there on went with its host, and is owed to it again.
void DeliveryCheck::on(const history::Rewind& rewind, NodeId node) {
  if (!uppers_.contains(node)) reject_event(node);
  const BlockId id{rewind.user, rewind.seq};
  Ledger::UsersOfPlace& place = ledger_.place(id.user);
  const Generation own = generation_of(id.seq);
  const Nanos until = run_.unrecorded_until(node, rewind.t);
  if (id.seq > first_seq(place.generation) + place.users[place.generation].cursor) {
    if (until == kLongAgo && (count_of(id.seq) > 0 || !move_place(id)))
      return ledger_.report(Rule::kInOrder, rewind.t, id, "a reboot moved its cursor on");
    // The application had synced more than its history had.
    place.users[own];
    for (auto at = place.users.find(place.generation); at != place.users.upper_bound(own); ++at) {
      User& user = at->second;
      if (!user.is_over() && !user.is_aside)
        skip_unrecorded(user, at->first == own ? count_of(id.seq) : user.blocks.size(), until);
    }
    return pass_users_before(place, own);
  }
  place.generation = own;
  for (auto at = place.users.lower_bound(own); at != place.users.end(); ++at) {
    auto& [generation, user] = *at;
    user.ended = kNever;
    user.is_passed = user.is_aside = false;
    // No site has been given a generation whose start was not synced, so it may yet get a real user.
    if (generation > own) user.orphaned = kNever;
    user.cursor = generation == own ? count_of(id.seq) : 0;
    for (Seq count = user.cursor; count < user.blocks.size(); ++count) user.blocks[count].fate = Fate::kOpen;
  }
}

void DeliveryCheck::on_set_aside(BlockId id, User& user, NodeId node, Nanos t) {
  const auto broke = [&](std::string_view what) { ledger_.report(Rule::kInOrder, t, id, what); };
  const Nanos until = run_.unrecorded_until(node, t);
  const Seq cursor = count_of(id.seq);
  if (!user.is_aside &&
      (until == kLongAgo || generation_of(id.seq) >= open_generation(ledger_.place(id.user)))) {
    if (user.orphaned == kNever) broke("set aside, though it was no orphan");
    if (!step(user, id, id.seq, 0).empty()) broke("set aside twice, or out of turn");
    user.is_aside = true;
    return;
  }
  // What its history lost came after that end, and so cannot have set the user aside.
  if (!user.is_aside && user.ended != kNever) return broke("set aside after it had ended");
  // The application has restarted, and says where the user's own cursor is.
  if (cursor > user.cursor && until == kLongAgo) return broke("a reboot moved its cursor on");
  skip_unrecorded(user, cursor, until);
  for (Seq count = cursor; count < user.blocks.size(); ++count) user.blocks[count].fate = Fate::kOpen;
  user.cursor = cursor;
  user.ended = kNever;
  user.is_passed = false;
  user.is_aside = true;
  user.orphaned = std::min(user.orphaned, t);
}

}  // namespace ranpool::rig
