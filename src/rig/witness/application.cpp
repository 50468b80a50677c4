#include "rig/witness/application.h"

#include <deque>
#include <functional>

#include "base/error.h"
#include "base/random.h"
#include "history/digest.h"
#include "upper/endpoint.h"
#include "upper/lines.h"

namespace ranpool::rig::witness {
namespace {

using upper::Block;
using upper::Entry;

constexpr Nanos kSyncTime = millis(1);

Name name_of(const Block& block) { return {block.user, block.seq, history::digest(block.bytes)}; }

class Upper final : public node::Node, private upper::Application {
 public:
  Upper(const Scenario& scenario, int index, node::Host& host, Storage& storage, Record& record)
      : faults_(disk_faults(scenario, NodeId::upper(index))),
        shares_(shares_storage_in(scenario)),
        host_(host),
        storage_(storage),
        record_(record),
        product_(upper::make_endpoint(scenario.settings, index, host, *this)) {}

  void on_datagram(const node::Datagram& datagram, Nanos now) override {
    unless_fenced([&] { product_->on_datagram(datagram, now); });
  }
  void on_job_done(node::Job& /*job*/, Nanos /*now*/) override {}
  Nanos on_time(Nanos now) override {
    Nanos wake = kNever;
    unless_fenced([&] {
      // Also between the node's questions, so that a crash may leave more synced than it knew.
      sync(now);
      wake = product_->on_time(now);
    });
    return wake;
  }

 private:
  struct Call {
    Nanos due;
    Entry entry;
    std::function<void()> take;
    Boot claim;
  };

  void unless_fenced(const auto& turn) {
    try {
      if (!is_fenced_) turn();
    } catch (const ReplacedError&) {
      is_fenced_ = true;
      host_.counters().add(node::Counter::replaced);
    }
  }
  void add(const Entry& entry, Nanos now, std::function<void()> take) {
    calls_.push_back(
        {now + kSyncTime + faults_.delay, entry, std::move(take), claims_[static_cast<int>(entry.site)]});
  }
  void sync(Nanos now) {
    for (; !calls_.empty() && calls_.front().due <= now && !faults_.is_full(now); calls_.pop_front()) {
      const Call& call = calls_.front();
      const auto site = static_cast<int>(call.entry.site);
      if (storage_.claims[site] != call.claim) {
        if (!shares_) throw ReplacedError("another has claimed the ledger");
        refused_.emplace(site, call.claim);
        continue;
      }
      storage_.ledgers[site][call.entry.key] = call.entry;
      call.take();
    }
  }

  void advance(const Name& first, Seq next) {
    Storage::Stream& stream = storage_.streams[{first.user, generation_of(first.seq)}];
    if (stream.has_ended) record_.breach("went on after a user's end", first);
    if (count_of(first.seq) < stream.count) record_.breach("delivered a number again or out of order", first);
    if (count_of(first.seq) > stream.count) record_.breach("skipped a number with no gap", first);
    stream.count = std::max(stream.count, count_of(next));
  }
  void keep(const Name& name, upper::Flags flags) {
    if (!record_.sent.contains(name)) record_.breach("handed over bytes that no device sent", name);
    if (!flags.in_doubt && !record_.acked.contains(name))
      record_.breach("vouched for a block that had no ACK", name);
    record_.in_doubt += flags.in_doubt ? 1 : 0;
    record_.synced.insert(name);
    if (storage_.blocks.insert(name).second) return;
    record_.repeated.insert(name);
    if (!flags.may_repeat) record_.breach("handed over a block twice with no flag", name);
  }
  void in_order(const Block& block, bool in_doubt, const Entry& entry, Nanos now) {
    add(entry, now, [this, name = name_of(block), in_doubt] {
      advance(name, name.seq + 1);
      keep(name, {.in_doubt = in_doubt});
    });
  }

  void claim(int site) override { storage_.claims[site] = claims_[site] = mix(host_.boot(), claims_[site]); }
  bool shares_storage() const override { return shares_; }
  // It finds out only by a write, as late as it may.
  bool has_lost(int site) override { return refused_.contains({site, claims_[site]}); }
  std::optional<std::vector<Entry>> ledger(int site) override {
    std::vector<Entry> entries;
    for (const auto& [key, entry] : storage_.ledgers[site]) entries.push_back(entry);
    return entries;
  }
  void deliver(const Block& block, const Entry& entry, Nanos now) override {
    in_order(block, false, entry, now);
  }
  void deliver_in_doubt(const Block& block, const Entry& entry, Nanos now) override {
    in_order(block, true, entry, now);
  }
  void recovered(const Block& block, upper::Flags flags, const Entry& entry, Nanos now) override {
    add(entry, now, [this, name = name_of(block), origin = block.origin, flags] {
      record_.late.insert(name);
      // A ledger that was restored may give a generation to a second user.
      const Storage::Stream& stream = storage_.streams[{name.user, generation_of(name.seq)}];
      if (stream.is_settled && (stream.origin == 0 || stream.origin == origin) &&
          !storage_.blocks.contains(name))
        record_.after_settled_end.insert(name);
      keep(name, flags);
    });
  }
  void gap(const upper::Range& range, const Entry& entry, Nanos now) override {
    record_.with_gaps.insert(static_cast<int>(entry.site));
    given_up(range, entry, now);
  }
  void given_up(const upper::Range& range, const Entry& entry, Nanos now) override {
    add(entry, now, [this, range] { advance({range.user, range.seq}, range.next); });
  }
  void end(const upper::User& user, bool is_settled, const Entry& entry, Nanos now) override {
    const RunId origin = std::get<upper::Span>(upper::line_of(static_cast<int>(entry.site), entry)).origin;
    add(entry, now, [this, user, is_settled, origin] {
      Storage::Stream& stream = storage_.streams[{user.place, user.generation}];
      stream.is_settled |= is_settled;
      stream.origin = origin;
      if (std::exchange(stream.has_ended, true))
        record_.breach("ended a user twice", {user.place, first_seq(user.generation)});
    });
  }
  void note(const Entry& entry, Nanos now) override {
    add(entry, now, [] {});
  }
  std::size_t unsynced(Nanos /*now*/) override { return calls_.size(); }
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }

  DiskFaults faults_;
  bool shares_;
  std::map<int, Boot> claims_;
  std::set<std::pair<int, Boot>> refused_;
  node::Host& host_;
  Storage& storage_;
  Record& record_;
  std::deque<Call> calls_;  ///< which a crash loses
  bool is_fenced_ = false;
  std::unique_ptr<node::Node> product_;
};

}  // namespace

std::unique_ptr<node::Node> make_upper(const Scenario& scenario, int index, node::Host& host,
                                       Storage& storage, Record& record) {
  return std::make_unique<Upper>(scenario, index, host, storage, record);
}

}  // namespace ranpool::rig::witness
