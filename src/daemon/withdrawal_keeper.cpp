#include "daemon/withdrawal_keeper.h"

namespace ranpool::daemon {
namespace {

using membership::MapStore;
using membership::Millis;

constexpr Millis kPatienceAtStart(250);
constexpr Millis kBetweenLooks(1000);
// The node may be waiting for the first answer.
constexpr Millis kBetweenFirstTries(100);

/// Returns whether the store has all of `text` by now.
bool add_to(MapStore& store, const std::string& text, const std::stop_token& stop) try {
  const MapStore::Stored stored = store.read(stop);
  ops::KeyWithdrawals all(0);
  all.merge(stored.text.value_or(""));
  all.merge(text);
  return all.text() == stored.text || store.replace(stored, all.text(), stop);
} catch (const std::exception&) {
  // The node tells of a store or a disk that fails in other ways.
  return false;
}

}  // namespace

WithdrawalKeeper::WithdrawalKeeper(const std::filesystem::path& folder, ops::KeyWatch& keys, live::News& news)
    : keys_(keys), news_(news), stores_(membership::open_withdrawal_stores(folder)) {
  const auto end = std::chrono::steady_clock::now() + kPatienceAtStart;
  for (const auto& store : stores_) {
    std::promise<void> first_try;
    const std::future<void> tried = first_try.get_future();
    threads_.emplace_back(
        [this, &store, promise = std::move(first_try)](const std::stop_token& stop) mutable {
          keep(*store, std::move(promise), stop);
        });
    tried.wait_until(end);
  }
  if (!keys_.are_known)
    news_.post(
        {false, "it ignores the sites until the map's store or a peer has said which keys are revoked"});
}

bool WithdrawalKeeper::learn(MapStore& store, const std::stop_token& stop) try {
  if (keys_.withdraw(store.read(stop).text.value_or("")) && !has_told_.exchange(true)) {
    news_.post(
        {true,
         "its key file is old, and it refuses the keys in it that the pool has since revoked or retired. "
         "Copy the newest `master` to this host"});
  }
  // Beside etcd, the folder has only what this host has seen.
  if (&store == stores_.back().get()) keys_.are_known = true;
  return true;
} catch (const std::exception&) {
  return false;
}

void WithdrawalKeeper::keep(MapStore& store, std::promise<void> first_try, const std::stop_token& stop) {
  bool has_learnt = learn(store, stop);
  first_try.set_value();
  for (std::string saved; !stop.stop_requested();
       membership::pause_for(has_learnt ? kBetweenLooks : kBetweenFirstTries, stop)) {
    has_learnt = has_learnt || learn(store, stop);
    if (const std::string text = keys_.withdrawals();
        has_learnt && text != saved && add_to(store, text, stop))
      saved = text;
  }
}

}  // namespace ranpool::daemon
