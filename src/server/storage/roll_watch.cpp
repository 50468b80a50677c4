#include "server/storage/roll_watch.h"

#include "protocol/boot_tag.h"

namespace ranpool::server {
namespace {

constexpr Slot kAskUpperEvery = slot_at(millis(2));
// Each site costs a datagram of its own.
constexpr Slot kAskSiteEvery = slot_at(millis(12));
// With no upper node, no roll can change. If the site is silent as well, it does not run.
constexpr Slot kAbsentAfter = slot_at(millis(50));
// Other upper nodes take its sites by then.
constexpr Nanos kUpperGone = millis(25);
// An upper node that comes back must still learn that a drain was called off.
constexpr Slot kAskAbsentEvery = slot_at(millis(100));

}  // namespace

RollWatch::RollWatch(protocol::Context& context, Relayer& relayer)
    : context_(context),
      relayer_(relayer),
      to_upper_(context, NodeId::upper(0)),
      to_site_(context, NodeId::site(0)) {
  begin(protocol::boot_tag(context.boot, context.host.life()), stage_);
}

void RollWatch::begin(std::uint32_t boot, Stage stage) {
  stage_ = stage;
  question_ = {0, boot, question_.round + 1, stage == Stage::kLeft};
  ticks_ = 0;
  open_.clear();
  for (int site = 0; site < context_.settings.sites; ++site) {
    if (context_.settings.shard_of_site(site) != context_.shard) continue;
    // It has been asked since the drain began.
    const bool is_gone = context_.now > relayer_.heard(upper_of(site).index()) + kUpperGone;
    open_.push_back({site, question_.is_leaving && is_gone ? 0 : kAbsentAfter});
  }
}

void RollWatch::ask(protocol::Outbox& outbox, NodeId whom, int site) {
  if (outbox.to() != whom) outbox.readdress(whom);
  question_.site = static_cast<std::uint16_t>(site);
  outbox.add(question_);
}

void RollWatch::tick(Stage stage) {
  const std::uint32_t boot = protocol::boot_tag(context_.boot, context_.host.life());
  if (boot != question_.boot || stage != stage_) begin(boot, stage);
  if (open_.empty()) return;
  std::optional<node::Members> members;
  for (const Open& its : open_) {
    const bool is_awaited = ticks_ < its.awaited_until;
    const NodeId upper = upper_of(its.site);
    if ((ticks_ + upper.index()) % (is_awaited ? kAskUpperEvery : kAskAbsentEvery) == 0)
      ask(to_upper_, upper, its.site);
    // A site cannot drop a server by itself. That it sends no more plans is all that it can say of a drain.
    if (stage != Stage::kServing || ticks_ < its.denied_at + kAskSiteEvery ||
        (ticks_ + its.site) % (is_awaited ? kAskSiteEvery : kAskAbsentEvery) != 0)
      continue;
    if (!members) members = context_.host.known_map().members();
    // A spare may have no address.
    if (!members->of(NodeId::site(its.site)).is_out) ask(to_site_, NodeId::site(its.site), its.site);
  }
  to_upper_.flush();
  to_site_.flush();
  ++ticks_;
}

bool RollWatch::on_answer(NodeId from, const protocol::RollAnswer& answer) {
  using enum protocol::RollAnswer::Word;
  if (answer.word > kUnheard) return false;
  const int site = answer.asked.site;
  const auto its = std::ranges::lower_bound(open_, site, {}, &Open::site);
  if (answer.asked.boot != question_.boot || answer.asked.round != question_.round || its == open_.end() ||
      its->site != site)
    return true;
  if (from == NodeId::site(site) && !question_.is_leaving) {
    its->awaited_until = answer.word == kYes ? 0 : ticks_ + kAbsentAfter;
  } else if (from == upper_of(site)) {
    if (answer.word == kNotYet) {
      *its = {site, ticks_ + kAbsentAfter, ticks_};
    } else if (answer.word == kYes || question_.is_leaving) {
      open_.erase(its);
    }
  }
  return true;
}

std::optional<int> RollWatch::first_awaited(const std::set<int>& down) const {
  const auto first = std::ranges::find_if(
      open_, [&](const Open& its) { return ticks_ < its.awaited_until && !down.contains(its.site); });
  return first == open_.end() ? std::nullopt : std::optional(first->site);
}

}  // namespace ranpool::server
