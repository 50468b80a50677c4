#include "upper/handing.h"

#include "node/carrier_counters.h"
#include "protocol/block_check.h"

namespace ranpool::upper {
namespace {

using node::Counter;
using protocol::PlantedBug;
using Kind = Span::Kind;

Block block_of(const Copy& copy) {
  return {copy.id.user, copy.id.seq, copy.bytes, copy.slot, copy.snr.db(), copy.id.run, copy.origin.run};
}

Span span_of(Kind kind, const Copy& copy) {
  Span span{kind, copy.id.user, copy.id.run, copy.origin.run, copy.id.seq, copy.id.seq + 1};
  if (span.has_digest()) WireReader(copy.bytes.last(protocol::kBlockCheckBytes)).get(span.digest);
  return span;
}

/// Whether the last `adopt` has ended the users of that generation. They are all until the site gets its next
/// warrant, and then those below the base. Under any later warrant the base may have passed newer users too.
bool is_ended_by_adoption(const Ledger& ledger, Generation generation) {
  const Head& head = ledger.head();
  return ledger.adopted() != 0 && (head.warrant == ledger.adopted() ||
                                   (head.warrant == ledger.adopted() + 1 && generation < head.base));
}

}  // namespace

void Handing::deliver(const Copy& copy, bool is_marked) {
  RANPOOL_INVARIANT(context_, "a block is delivered at its ledger's cursor",
                    ledger_.is_next(copy.id.block()));
  RANPOOL_INVARIANT(context_, "a copy is handed over once",
                    ledger_.listing(copy.id) == Ledger::Listing::kAbsent);
  // Only then can another run have sent the same block, which must be recognised however late it comes.
  const bool needs_digest =
      !is_marked || (copy.origin.is_resent && !context_.planted(PlantedBug::kNoOpenDigests));
  const Entry entry = ledger_.add(span_of(needs_digest ? Kind::kDigest : Kind::kTaken, copy));
  if (is_marked) {
    calls_.application().deliver(block_of(copy), entry, context_.now);
  } else {
    calls_.application().deliver_in_doubt(block_of(copy), entry, context_.now);
    context_.count(Counter::delivered_in_doubt);
  }
  pace_.on_delivered();
  ++delivered_;
  context_.count(Counter::delivered);
  context_.count(Counter::delivered_bytes, std::ssize(copy.bytes));
  if (auto* counters = context_.host.carrier_counters(context_.settings.carrier_of(copy.id.user))) {
    counters->add(node::CarrierCounters::kDeliveredBytes, std::ssize(copy.bytes));
    counters->add_snr(copy.snr.db());
  }
  unsynced_.push_back({calls_.last(), copy.id, copy.holders, copy.id.seq + 1});
}

void Handing::pass(const Copy& copy, bool is_marked) {
  if (ledger_.listing(copy.id) != Ledger::Listing::kAbsent || context_.planted(PlantedBug::kDropBelowCursor))
    return confirm_when_synced(copy);
  const Span span = span_of(Kind::kLate, copy);
  const Ledger::Match match = ledger_.match(copy.id, copy.origin.run, span.digest);
  if (match.is_same) {
    ledger_.note(span);
  } else if (match.is_unacked) {
    ledger_.note(span_of(Kind::kUnacked, copy));
  } else if (context_.planted(PlantedBug::kLateInOrder)) {
    calls_.application().deliver_in_doubt(block_of(copy), ledger_.add(span), context_.now);
  } else {
    const Flags flags{.in_doubt = !is_marked && !match.is_marked, .may_repeat = match.may_repeat};
    calls_.application().recovered(block_of(copy), flags, ledger_.add(span), context_.now);
    context_.count(Counter::recovered_blocks);
    has_news_of_gaps_ |= match.is_gap;
  }
  confirm_when_synced(copy);
}

void Handing::give_up(const Span& span) {
  calls_.application().given_up({span.user, span.first, span.next}, ledger_.add(span), context_.now);
  context_.count(Counter::given_up_blocks, static_cast<std::int64_t>(span.next - span.first));
  on_moved(span);
}

void Handing::name_gap(Span gap, bool is_accepted) {
  // A ledger that is behind cannot tell a loss from a block that was given up, or counted before. Nor
  // can it once that is accepted, for the users that a site which was away shows only then.
  const bool is_earlier = is_accepted || ledger_.head().behind != Head::Behind::kNo ||
                          is_ended_by_adoption(ledger_, generation_of(gap.first));
  const auto blocks = static_cast<std::int64_t>(gap.next - gap.first);
  gap.is_missing &= !is_earlier;
  calls_.application().gap({gap.user, gap.first, gap.next}, ledger_.add(gap), context_.now);
  context_.count(Counter::gaps);
  if (gap.is_marked && !gap.is_missing)
    context_.count(is_earlier ? Counter::earlier_blocks : Counter::lost_blocks, blocks);
  has_news_of_gaps_ = true;
  on_moved(gap);
}

void Handing::end(const Span& span, bool is_settled) {
  // A block of a gap may yet turn up, and a settled end is final.
  is_settled = is_settled && !ledger_.has_lost_before({span.user, span.first}) &&
               !ledger_.is_waived(generation_of(span.first), span.origin);
  calls_.application().end({span.user, generation_of(span.first)}, is_settled, ledger_.add(span),
                           context_.now);
  context_.count(Counter::users_ended);
  on_moved(span);
  if (!is_settled) return context_.count(Counter::users_cut_short);
  ends_.resize(ledger_.end_user() - ledger_.first_user());
  Ends& ends = ends_[span.user - ledger_.first_user()];
  ends = {std::min(ends.first, slot_at(context_.now)), std::max(ends.highest, generation_of(span.first))};
}

bool Handing::may_follow_end(const Copy& copy) const {
  const std::size_t place = copy.id.user - ledger_.first_user();
  const Generation generation = generation_of(copy.id.seq);
  return place < ends_.size() && generation <= ends_[place].highest && copy.slot > ends_[place].first &&
         ledger_.listing(copy.id) == Ledger::Listing::kAbsent && !ledger_.standing(copy.id.user, generation);
}

void Handing::tell(const protocol::CopyId& id, Calls::Number call, const Holders& holders) {
  for (const NodeId holder : holders) {
    if (!holder) continue;
    RANPOOL_INVARIANT(context_, "a copy is freed only once its entry is synced",
                      ledger_.listing(id) == Ledger::Listing::kSynced);
    servers_.to(holder, ledger_.site()).add(protocol::Confirm{id, call, ledger_.term()});
  }
}

void Handing::follow_syncs(const std::function<void(UserId, Seq)>& on_safe) {
  ledger_.follow_syncs();
  for (; !unsynced_.empty() && calls_.is_synced(unsynced_.front().call); unsynced_.pop_front()) {
    const Unsynced& call = unsynced_.front();
    if (call.cursor == 0) {
      confirm(call.id, call.holders);
    } else {
      tell(call.id, call.call, call.holders);
      on_safe(call.id.user, call.cursor);
    }
  }
}

}  // namespace ranpool::upper
