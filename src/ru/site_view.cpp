#include "ru/site_view.h"

namespace ranpool::ru {

SiteView::SiteView(protocol::Context& context, const Mac& mac, KeptSamples& kept)
    : context_(context),
      first_user_(context.self.index() * context.settings.users_per_site()),
      unsafe_(context.settings.users_per_site()),
      owed_(unsafe_) {
  for (UserId user = first_user_; user - first_user_ < unsafe_.size(); ++user) {
    // The last start may have had an ACK for any block but the one at the mark.
    Seq& end = unsafe_[user - first_user_];
    end = count_of(mac.mark(user)) > 0 ? mac.mark(user) : 0;
    while (const KeptSamples::Block* block = kept.first_from({user, std::max(end, mac.mark(user) + 1)}))
      end = block->id.seq + 1;
  }
}

bool SiteView::on_view(Boot upper, const protocol::View& view, Bytes members) {
  if (std::ssize(members) != (context_.settings.servers + 7) / 8) return false;
  if (view.site != context_.boot || view.version < held_.version) return true;
  if (report_.upper == upper && view.number <= held_.number) return true;
  if (report_.upper != upper) {
    report_ = {upper};
    closing_ = {};
  }
  held_ = view;
  report_.held = view.number;
  members_.assign(members.begin(), members.end());
  return true;
}

void SiteView::on_ack(const protocol::BlockId& block, Slot slot) {
  const UserId place = block.user - first_user_;
  unsafe_[place] = std::max(unsafe_[place], block.seq + 1);
  if (slot <= closing_sent_) owed_[place] = std::max(owed_[place], block.seq + 1);
}

void SiteView::on_safe(const protocol::BlockId& safe) {
  for (Seq* end : {&unsafe_[safe.user - first_user_], &owed_[safe.user - first_user_]})
    *end = *end > safe.seq ? *end : 0;
}

const protocol::ViewReport& SiteView::report() {
  if (report_.closed == closing_.number && closing_.number != held_.number) {
    closing_ = held_;
    closing_sent_ = last_sent_;
    owed_ = unsafe_;
  }
  if (report_.closed != closing_.number && context_.now > context_.settings.deadline_of(closing_sent_) &&
      std::ranges::count(owed_, 0) == std::ssize(owed_))
    std::tie(report_.closed, report_.closed_version) = std::tie(closing_.number, closing_.version);
  return report_;
}

}  // namespace ranpool::ru
