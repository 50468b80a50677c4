#include "api/logs.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <set>
#include <thread>

#include "durable/log.h"
#include "live/durable_file.h"

namespace ranpool::durable {
namespace {

std::filesystem::path folder_of(const std::filesystem::path& folder, int site) {
  return folder / NodeId::site(site).name();
}

// Both have a thread from the start, since `run_upper` may confine its caller, and any thread that it starts,
// to one core.

class OneLog final : public Logs {
 public:
  OneLog(std::filesystem::path folder, Receiver& receiver, const DurableOptions& options)
      : writer_(std::move(folder), /*is_shared=*/false, options.checkpoint_bytes, options.sync_interval),
        thread_([this, &receiver] { writer_.run([&]() -> Receiver& { return receiver; }); }) {}
  ~OneLog() override { writer_.abandon(); }

  // A site that is added during the run comes under the claim that stands.
  void claim(int site) override {
    if (!sites_.insert(site).second || sites_.size() == 1) writer_.claim();
  }
  std::optional<std::vector<upper::Entry>> ledger(int site) override { return writer_.ledger(site, sites_); }
  bool resume(int /*site*/) override { return writer_.resume(); }
  std::size_t unsynced() override { return writer_.unsynced(); }
  void finish() override {
    writer_.unsynced();
    writer_.finish();
    if (thread_.joinable()) thread_.join();
    writer_.unsynced();
  }

 private:
  void write(const Call& call, Bytes block) override { writer_.add(call, block); }

  std::set<int> sites_;
  LogWriter writer_;
  std::jthread thread_;
};

class SiteLogs final : public Logs {
 public:
  SiteLogs(std::filesystem::path folder, Receivers receivers, std::size_t checkpoint_bytes)
      : folder_(std::move(folder)),
        receivers_(std::move(receivers)),
        checkpoint_bytes_(checkpoint_bytes),
        starter_([this](const std::stop_token& stop) { start_threads(stop); }) {}
  ~SiteLogs() override {
    for (const auto& [site, claim] : claims_) claim->writer.abandon();
  }

  void claim(int site) override {
    if (!starter_.joinable())
      throw InputError("a DurableApplication serves one run: make another for the next");
    release(site);
    const auto made = std::make_shared<Claim>(folder_of(folder_, site), checkpoint_bytes_);
    made->writer.claim();
    claims_[site] = made;
    const std::scoped_lock lock(mutex_);
    to_start_.emplace_back(site, made);
    wake_.notify_one();
  }
  bool has_lost(int site) override {
    const auto claim = claims_.find(site);
    if (claim != claims_.end() && claim->second->failure) std::rethrow_exception(claim->second->failure);
    return claim == claims_.end();
  }
  void release(int site) override {
    if (const auto gone = claims_.extract(site)) gone.mapped()->writer.abandon();
  }

  std::optional<std::vector<upper::Entry>> ledger(int site) override try {
    if (has_lost(site)) return std::nullopt;
    return claims_.at(site)->writer.ledger(site, {site});
  } catch (const ReplacedError&) {
    release(site);
    return std::nullopt;
  }

  bool resume(int site) override try {
    if (has_lost(site)) return false;
    return claims_.at(site)->writer.resume();
  } catch (const ReplacedError&) {
    release(site);
    return false;
  }

  std::size_t unsynced() override {
    std::uint64_t first = calls_;
    for (auto next = claims_.begin(); next != claims_.end();) {
      const auto& [site, claim] = *next++;
      try {
        const std::size_t left = claim->writer.unsynced();
        while (claim->unsynced.size() > left) claim->unsynced.pop_front();
      } catch (const ReplacedError&) {
        release(site);
        continue;
      } catch (...) {
        // For `has_lost`, which tells the pool whose log it is.
        claim->failure = std::current_exception();
      }
      if (!claim->unsynced.empty()) first = std::min(first, claim->unsynced.front());
    }
    return calls_ - first;
  }
  std::optional<std::size_t> unsynced_of(int site) override {
    const auto claim = claims_.find(site);
    return claim == claims_.end() ? 0 : claim->second->unsynced.size();
  }

  void finish() override {
    unsynced();
    for (const auto& [site, claim] : claims_) claim->writer.finish();
    starter_ = {};
    unsynced();
    for (const auto& [site, claim] : claims_) {
      if (claim->failure) std::rethrow_exception(claim->failure);
    }
  }

 private:
  struct Claim {
    Claim(std::filesystem::path folder, std::size_t checkpoint_bytes)
        : writer(std::move(folder), /*is_shared=*/true, checkpoint_bytes) {}
    LogWriter writer;
    std::exception_ptr failure;
    std::deque<std::uint64_t> unsynced;  ///< each call's number among those of all sites
  };

  void write(const Call& call, Bytes block) override {
    Claim& claim = *claims_.at(static_cast<int>(call.entry.site));
    claim.writer.add(call, block);
    claim.unsynced.push_back(calls_++);
  }

  // It ends once all of its threads have.
  void start_threads(const std::stop_token& stop) {
    std::map<int, std::jthread> threads;
    for (std::unique_lock lock(mutex_); wake_.wait(lock, stop, [&] { return !to_start_.empty(); });
         lock.lock()) {
      const int site = to_start_.front().first;
      const std::shared_ptr<Claim> claim = to_start_.front().second;
      to_start_.pop_front();
      lock.unlock();
      std::jthread& thread = threads[site];
      thread = std::jthread([this, site, claim, last = std::move(thread)]() mutable {
        // A site has one receiver at a time in this process.
        last = {};
        std::unique_ptr<Receiver> receiver;
        claim->writer.run([&]() -> Receiver& {
          receiver = receivers_(site);
          if (!receiver) throw InputError("there is no receiver for " + NodeId::site(site).name());
          return *receiver;
        });
      });
    }
  }

  const std::filesystem::path folder_;
  const Receivers receivers_;
  const std::size_t checkpoint_bytes_;
  std::map<int, std::shared_ptr<Claim>> claims_;  ///< that stand, by site
  std::uint64_t calls_ = 0;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::pair<int, std::shared_ptr<Claim>>> to_start_;
  std::jthread starter_;
};

}  // namespace

std::unique_ptr<Logs> one_log(std::filesystem::path folder, Receiver& receiver,
                              const DurableOptions& options) {
  return std::make_unique<OneLog>(std::move(folder), receiver, options);
}

std::unique_ptr<Logs> site_logs(std::filesystem::path folder, Receivers receivers,
                                std::size_t checkpoint_bytes) {
  return std::make_unique<SiteLogs>(std::move(folder), std::move(receivers), checkpoint_bytes);
}

bool has_site_log(const std::filesystem::path& folder, int site) {
  return exists(folder_of(folder, site)) && Log::exists(folder_of(folder, site));
}

void begin_site_log(const std::filesystem::path& folder, int site, std::span<const upper::Entry> entries,
                    Bytes checkpoint) {
  LogWriter::begin_log(folder_of(folder, site), entries, checkpoint);
}

void import_site_logs(const std::filesystem::path& folder, const std::vector<int>& sites,
                      const std::function<void(int site)>& begin) {
  const auto mark_of = [&](int site) { return folder_of(folder, site) / LogWriter::kImportingFile; };
  const bool was_cut_off = std::ranges::any_of(sites, [&](int site) { return exists(mark_of(site)); });
  std::vector<int> left;
  for (const int site : sites) {
    if (exists(mark_of(site)) || !has_site_log(folder, site)) {
      left.push_back(site);
    } else if (!was_cut_off) {
      throw InputError(fmt::format("{} has a log of site-{} already, and cursors are imported once",
                                   folder.string(), site));
    }
  }
  for (const int site : left) {
    Log::prepare(folder_of(folder, site));
    live::replace_file(mark_of(site), "");
  }
  for (const int site : left) begin(site);
  for (const int site : left) {
    std::filesystem::remove(mark_of(site));
    live::sync_folder(folder_of(folder, site));
  }
}

}  // namespace ranpool::durable
