#include "upper/reorder.h"

#include "protocol/block_check.h"

namespace ranpool::upper {

using node::Counter;
using protocol::PlantedBug;

Reorder::Reorder(protocol::Context& context, Application& application, ServerLinks& servers)
    : context_(context), application_(application), servers_(servers), waiting_(context.arena, 1 << 16) {
  const protocol::Settings& settings = context.settings;
  for (int site = context.self.index(); site < settings.sites; site += settings.uppers) {
    for (int index = 0; index < settings.users_per_site(); ++index) {
      users_.push_back({.cursor = application.cursor(site * settings.users_per_site() + index)});
    }
  }
  context.counters.set(Counter::held_blocks, 0);
  context.counters.set(Counter::held_bytes, 0);
}

Reorder::User* Reorder::find(UserId user) {
  const protocol::Settings& settings = context_.settings;
  const UserId per_site = settings.users_per_site();
  const UserId site = user / per_site;
  if (site >= static_cast<UserId>(settings.sites)) return nullptr;
  if (settings.upper_of_site(static_cast<int>(site)) != context_.self.index()) return nullptr;
  return &users_[site / settings.uppers * per_site + user % per_site];
}

bool Reorder::may_deliver(const User& user) const {
  return user.cursor < user.mark || context_.planted(PlantedBug::kDeliverPastMark);
}

bool Reorder::on_release(NodeId server, const protocol::Release& release, Bytes block) {
  const protocol::BlockId& id = release.block;
  User* user = find(id.user);
  if (user == nullptr || (release.other_holder && !context_.is_server(release.other_holder))) return false;
  const Holders holders = {server, release.other_holder};
  if (id.seq < user->cursor) {
    confirm(id, holders);
    return true;
  }
  if (Waiting* waiting = waiting_.find(id)) {
    for (const NodeId holder : holders) {
      const auto place =
          std::ranges::find_if(waiting->holders, [&](NodeId known) { return !known || known == holder; });
      if (holder && place != waiting->holders.end()) *place = holder;
    }
    return true;
  }
  if (!protocol::block_check_passes(id.user, id.seq, block) &&
      !context_.planted(PlantedBug::kSkipBlockCheck)) {
    return false;
  }
  if (context_.planted(PlantedBug::kSkipGaps)) *user = {.cursor = id.seq, .mark = id.seq + 1};

  // The next block needs no memory, so a full arena cannot stop a user for good.
  if (id.seq == user->cursor && may_deliver(*user)) {
    deliver(id, *user, block, holders);
    deliver_waiting(id.user, *user);
    return true;
  }
  Buffer bytes = context_.arena.copy_of(block);
  Waiting* waiting = bytes ? waiting_.insert(id) : nullptr;
  if (waiting == nullptr) {
    context_.count(Counter::out_of_memory);
    return true;
  }
  waiting->bytes = std::move(bytes);
  waiting->holders = holders;
  context_.count(Counter::held_blocks);
  context_.count(Counter::held_bytes, std::ssize(block));
  return true;
}

bool Reorder::on_mark(int site, const protocol::Mark& mark) {
  User* user = find(mark.block.user);
  if (user == nullptr || context_.settings.site_of_user(mark.block.user) != site) return false;
  if (mark.block.seq > user->mark) {
    user->mark = mark.block.seq;
    deliver_waiting(mark.block.user, *user);
  }
  return true;
}

void Reorder::deliver_waiting(UserId id, User& user) {
  while (may_deliver(user)) {
    Waiting* waiting = waiting_.find({id, user.cursor});
    if (waiting == nullptr) return;
    deliver(waiting->id, user, waiting->bytes.bytes(), waiting->holders);
    context_.count(Counter::held_blocks, -1);
    context_.count(Counter::held_bytes, -std::ssize(waiting->bytes));
    waiting_.erase(*waiting);
  }
}

void Reorder::deliver(const protocol::BlockId& id, User& user, Bytes block, const Holders& holders) {
  application_.deliver(id.user, id.seq, block, context_.now);
  ++user.cursor;
  context_.count(Counter::delivered);
  context_.count(Counter::delivered_bytes, std::ssize(block));
  confirm(id, holders);
}

void Reorder::confirm(const protocol::BlockId& id, const Holders& holders) {
  for (const NodeId holder : holders) {
    if (holder) servers_.to(holder).add(protocol::Confirm{id});
  }
}

}  // namespace ranpool::upper
