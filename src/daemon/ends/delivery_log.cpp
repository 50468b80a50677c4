#include "daemon/ends/delivery_log.h"

#include <utility>

#include "base/error.h"
#include "base/random.h"
#include "history/digest.h"
#include "protocol/messages.h"
#include "upper/lines.h"

namespace ranpool::daemon {
namespace {

/// Far above any real one, so that a damaged key cannot take all memory.
constexpr std::uint32_t kMostKeys = 1 << 24;

std::optional<std::map<UserId, std::set<Seq>>> imported_cursors(int site,
                                                                std::span<const upper::Entry> entries) try {
  std::map<UserId, std::set<Seq>> cursors;
  for (const upper::Entry& entry : entries) {
    if (entry.is_empty()) continue;
    const upper::Line line = upper::line_of(site, entry);
    if (const auto* head = std::get_if<upper::Head>(&line);
        head != nullptr && *head != upper::Head{head->epoch})
      return std::nullopt;
    if (const auto* span = std::get_if<upper::Span>(&line);
        span != nullptr && span->kind == upper::Span::Kind::kImported)
      cursors[span->user].insert(span->next);
  }
  return entries.empty() ? std::nullopt : std::optional(cursors);
} catch (const InputError&) {
  return std::nullopt;  // The endpoint refuses such a ledger, and says why.
}

}  // namespace

int sites_of_upper(const protocol::Settings& settings, int upper) {
  return (settings.sites - upper + settings.uppers - 1) / settings.uppers;
}

UpperState::UpperState(const protocol::Settings& settings, int upper, SurvivingLayout&& layout)
    : log(settings, upper, layout), next_slot(layout.take<std::atomic<Slot>>()), size(layout.size()) {}

bool UpperState::begin_slot(Slot first, Slot slot, Nanos end_of_traffic) const {
  if (slot < first || slot_start(slot) >= end_of_traffic) return false;
  next_slot.front().store(slot + 1, std::memory_order_relaxed);
  return true;
}

DeliveryLog::State::State(const protocol::Settings& settings, int upper, SurvivingLayout& layout)
    : totals(layout.take<Totals>()),
      log(layout.take<UndoLog::State>()),
      cursors(layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site() * kRows)),
      synced(layout.take<Seq>(sites_of_upper(settings, upper) * settings.users_per_site() * kRows)) {}

DeliveryLog::DeliveryLog(const protocol::Settings& settings, const State& state, history::Recorder& history)
    : settings_(settings),
      totals_(state.totals.front()),
      history_(history),
      log_(state.log.front(), history),
      sites_(settings.sites) {
  totals_.published = totals_.delivered;
}

Seq& DeliveryLog::passed(UserId place) {
  const int users = settings_.users_per_site();
  std::vector<Seq>& passed = sites_.at(settings_.site_of_user(place)).passed;
  passed.resize(users);
  return passed[place % users];
}

history::LedgerDigest DeliveryLog::apply(const upper::Entry& entry) {
  Site& site = sites_.at(entry.site);
  if (entry.key >= site.by_key.size()) site.by_key.resize(entry.key + std::size_t{1});
  const std::uint64_t digest = entry.is_empty() ? 0 : mix(entry.key, history::digest(entry.value));
  return site.digest ^= std::exchange(site.by_key[entry.key], digest) ^ digest;
}

history::LedgerDigest DeliveryLog::apply(const upper::Entry& entry, Nanos now) {
  record_found(now);
  return apply(entry);
}

void DeliveryLog::found(int site, std::span<const upper::Entry> entries) {
  if (site >= std::ssize(sites_)) sites_.resize(site + 1);
  sites_.at(site) = {.imported = imported_cursors(site, entries)};
  for (upper::Entry entry : entries) {
    // The endpoint refuses a ledger with another site's entry, and says so.
    entry.site = site;
    if (entry.key < kMostKeys) apply(entry);
  }
  found_.push_back(site);
  // A later date could put it after the claim of a node that takes the site while this one is paused.
  if (now_) record_found(*now_);
}

void DeliveryLog::record_found(Nanos now) {
  now_ = now;
  for (const int site : found_) {
    history_.record(history::Noted{static_cast<std::uint16_t>(site), now, true, sites_[site].digest});
    record_imported(site, now);
  }
  found_.clear();
}

// The earlier release's history has no ledger to go back to, so this is said as that release said it.
void DeliveryLog::record_imported(int site, Nanos now) {
  auto imported = std::exchange(sites_[site].imported, std::nullopt);
  if (!imported) return;
  for (int index = 0; index < settings_.users_per_site(); ++index) {
    const auto place = static_cast<UserId>(site * settings_.users_per_site() + index);
    std::set<Seq>& cursors = (*imported)[place];
    history_.record(
        history::Rewind{place, cursors.empty() ? 0 : cursors.extract(--cursors.end()).value(), now});
    for (const Seq aside : cursors)
      history_.record(history::Ending{place, aside, history::Ending::Step::kSetAside, now});
  }
}

void DeliveryLog::deliver(const upper::Block& block, bool in_doubt, const upper::Entry& entry, Nanos now) {
  const history::LedgerDigest ledger = apply(entry, now);
  passed(block.user) = block.seq + 1;
  ++log_.edit(totals_.delivered);
  const auto snr =
      static_cast<std::uint8_t>(protocol::Snr::of(block.snr_db).halves - protocol::Snr::kUnknown);
  log_.commit(
      history::Deliver{block.user, block.seq, history::digest(block.bytes), now, in_doubt, ledger, snr});
  totals_.published.store(totals_.delivered, std::memory_order_release);
}

void DeliveryLog::recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                            Nanos now) {
  const history::LedgerDigest ledger = apply(entry, now);
  if (!flags.may_repeat) ++log_.edit(totals_.delivered);
  log_.commit(history::Recovered{block.user, block.seq, history::digest(block.bytes), now, flags.in_doubt,
                                 flags.may_repeat, ledger});
  totals_.published.store(totals_.delivered, std::memory_order_release);
}

void DeliveryLog::gap(const upper::Range& range, bool is_given_up, const upper::Entry& entry, Nanos now) {
  passed(range.user) = range.next;
  log_.commit(history::Gap{range.user, range.seq, range.next, now, is_given_up, apply(entry, now)});
}

void DeliveryLog::end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) {
  const Seq last = passed(user.place);
  log_.commit(history::Ending{user.place,
                              generation_of(last) == user.generation ? last : first_seq(user.generation),
                              history::Ending::Step::kEnded, now, !is_settled, apply(entry, now)});
}

void DeliveryLog::note(const upper::Entry& entry, Nanos now) {
  log_.commit(history::Noted{static_cast<std::uint16_t>(entry.site), now, false, apply(entry, now)});
}

}  // namespace ranpool::daemon
