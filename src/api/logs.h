#pragma once

#include "api/log_writer.h"

namespace ranpool::durable {

/// Where a DurableApplication's calls go. All of these are for the pool's thread, and are as its own.
class Logs {
 public:
  virtual ~Logs() = default;

  virtual void claim(int site) = 0;
  virtual bool has_lost(int /*site*/) { return false; }
  virtual void release(int /*site*/) {}
  virtual std::optional<std::vector<upper::Entry>> ledger(int site) = 0;
  virtual bool resume(int site) = 0;
  void add(const Call& call, Bytes block = {}) { write(call, block); }
  virtual std::size_t unsynced() = 0;
  virtual std::optional<std::size_t> unsynced_of(int /*site*/) { return std::nullopt; }
  virtual void finish() = 0;

 private:
  virtual void write(const Call& call, Bytes block) = 0;
};

/// For all of one node's sites.
std::unique_ptr<Logs> one_log(std::filesystem::path folder, Receiver& receiver,
                              const DurableOptions& options);
/// One for each site, in a folder of its own, which any node may claim.
std::unique_ptr<Logs> site_logs(std::filesystem::path folder, Receivers receivers,
                                std::size_t checkpoint_bytes);
/// These two are of such a folder. The second is as LogWriter::begin_log.
bool has_site_log(const std::filesystem::path& folder, int site);
void begin_site_log(const std::filesystem::path& folder, int site, std::span<const upper::Entry> entries,
                    Bytes checkpoint);
/// Calls `begin` for each site, which is to call `begin_site_log`. If that is cut off, no run starts on those
/// sites, and it may be repeated. Throws InputError if one has had a log before.
void import_site_logs(const std::filesystem::path& folder, const std::vector<int>& sites,
                      const std::function<void(int site)>& begin);

}  // namespace ranpool::durable
