#include "upper/site_removal.h"

namespace ranpool::upper {
namespace {
// Blocks move between servers, so denials count together only if they are this close in time.
constexpr Slot kRoundSlots = 20;
}  // namespace

SiteRemoval::SiteRemoval(protocol::Context& context, int site, Reorder& reorder, ServerLinks& servers)
    : context_(context),
      reorder_(reorder),
      servers_(servers),
      duty_(context.host.duty(NodeId::site(site))),
      first_user_(site * context.settings.users_per_site()),
      orphans_(context.settings.users_per_site()),
      round_(std::uint64_t{context.boot} << 32) {}

void SiteRemoval::tick() {
  silent_slots_ = duty_.is_removed() ? silent_slots_ + 1 : 0;
  if (silent_slots_ < kSilentSlots) {
    if (std::exchange(begun_, false)) call_off();
    return;
  }
  if (!std::exchange(begun_, true)) begin();
  if (left_ > 0 && silent_slots_ % kRoundSlots == 0) ask();
}

void SiteRemoval::begin() {
  for (UserId index = 0; index < orphans_.size(); ++index) {
    const UserId user = first_user_ + index;
    const Seq cursor = reorder_.cursor(user);
    orphans_[index] = {generation_of(cursor), {}};
    context_.host.history().record(
        history::Ending{user, cursor, history::Ending::Step::kOrphaned, context_.now});
    reorder_.set_orphaned(user, true);
  }
  set_left(std::ssize(orphans_));
}

void SiteRemoval::call_off() {
  for (UserId index = 0; index < orphans_.size(); ++index) reorder_.set_orphaned(first_user_ + index, false);
  set_left(0);
}

void SiteRemoval::set_left(std::int64_t users) {
  context_.count(node::Counter::orphaned_users, users - std::exchange(left_, users));
}

void SiteRemoval::ask() {
  ++round_;
  const int servers = context_.settings.servers;
  asked_.resize(servers);
  for (int server = 0; server < servers; ++server) {
    asked_[server] = !context_.host.duty(NodeId::server(server)).is_removed();
  }
  std::int64_t left = 0;
  for (UserId index = 0; index < orphans_.size(); ++index) {
    if (has_ended(index)) continue;
    ++left;
    const protocol::BlockId next{first_user_ + index, reorder_.cursor(first_user_ + index)};
    orphans_[index].denied = Servers(servers);
    for (int server = 0; server < servers; ++server) {
      if (asked_[server]) servers_.to(NodeId::server(server)).add(protocol::Question{next, round_});
    }
    if (asked_.none()) reorder_.end(next.user);
  }
  set_left(left);
}

void SiteRemoval::on_denial(NodeId server, const protocol::Denial& denial) {
  const UserId user = denial.block.user;
  Orphan& orphan = orphans_[user - first_user_];
  if (silent_slots_ < kSilentSlots || denial.round != round_ || orphan.denied.empty() ||
      has_ended(user - first_user_) || denial.block.seq != reorder_.cursor(user)) {
    return;
  }
  orphan.denied.set(server.index());
  if (asked_.is_subset_of(orphan.denied)) reorder_.end(user);
}

}  // namespace ranpool::upper
