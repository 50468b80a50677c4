#include "ledger.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <system_error>

namespace witness {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMostBlockBytes = 1 << 20;
// Growing a batch would hold up the pool's thread.
constexpr std::size_t kBatchBytes = 16 << 20;

void require(bool done, const std::string& what) {
  if (!done) throw std::system_error(errno, std::generic_category(), what);
}

std::uint64_t checksum(Entry entry, Bytes block) {
  entry.checksum = 0;
  return XXH3_64bits_withSeed(block.data(), block.size(), XXH3_64bits(&entry, sizeof entry));
}

void sync_folder_of(const std::string& path) {
  const int folder = open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  require(folder >= 0 && fsync(folder) == 0 && close(folder) == 0, path);
}

std::vector<std::uint8_t> touched_batch() {
  std::vector<std::uint8_t> batch(kBatchBytes);
  batch.clear();
  return batch;
}

}  // namespace

std::size_t read_ledger(const std::string& path, const std::function<void(const Entry&, Bytes)>& visit) {
  std::ifstream file(path, std::ios::binary);
  std::vector<std::uint8_t> buffer(kMostBlockBytes);
  std::size_t length = 0;
  Entry entry;
  while (file.read(reinterpret_cast<char*>(&entry), sizeof entry) && entry.bytes <= buffer.size() &&
         file.read(reinterpret_cast<char*>(buffer.data()), entry.bytes)) {
    const Bytes block(buffer.data(), entry.bytes);
    if (checksum(entry, block) != entry.checksum) break;
    visit(entry, block);
    length += sizeof entry + entry.bytes;
  }
  return length;
}

Ledger::Ledger(const std::string& path, std::size_t length, std::chrono::milliseconds interval,
               Compare differs)
    : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)),
      length_(length),
      interval_(interval),
      differs_(std::move(differs)),
      waiting_(touched_batch()) {
  // What a killed life wrote may not be on the disk yet, and the ledgers are about to vouch for it.
  require(file_ >= 0 && ftruncate(file_, static_cast<off_t>(length)) == 0 && fsync(file_) == 0, path);
  sync_folder_of(path);
  writer_ = std::jthread([this](const std::stop_token& stop) { write_batches(stop); });
}

Ledger::~Ledger() {
  writer_.request_stop();
  writer_.join();
  close(file_);
}

void Ledger::append(Entry entry, Bytes block) {
  entry.bytes = static_cast<std::uint32_t>(block.size());
  const auto* head = reinterpret_cast<const std::uint8_t*>(&entry);
  ++appended_;
  const std::scoped_lock lock(mutex_);
  waiting_.insert(waiting_.end(), head, head + sizeof entry);
  waiting_.insert(waiting_.end(), block.begin(), block.end());
}

// Nothing is written on the way out, so the pool must keep the last batch as it must for a crash.
void Ledger::write_batches(const std::stop_token& stop) {
  std::vector<std::uint8_t> batch = touched_batch();
  std::chrono::duration<double, std::milli> longest{};
  for (auto next = Clock::now(); !stop.stop_requested(); std::this_thread::sleep_until(next)) {
    const auto began = Clock::now();
    next = began + interval_;
    {
      const std::scoped_lock lock(mutex_);
      batch.swap(waiting_);
    }
    if (batch.empty()) continue;
    const std::size_t entries = seal(batch);
    bool saved = false;
    while (!(saved = save(batch)) && !stop.stop_requested()) std::this_thread::sleep_for(interval_);
    if (saved) synced_ += entries;
    batch.clear();
    longest = std::max<decltype(longest)>(longest, Clock::now() - began);
  }
  std::cerr << "witness: synced " << synced_ << " entries; the longest batch took " << longest.count()
            << " ms\n";
}

std::size_t Ledger::seal(std::span<std::uint8_t> batch) const {
  std::size_t entries = 0;
  for (Entry entry; !batch.empty(); batch = batch.subspan(sizeof entry + entry.bytes), ++entries) {
    std::memcpy(&entry, batch.data(), sizeof entry);
    const Bytes block = batch.subspan(sizeof entry, entry.bytes);
    entry.differs = !block.empty() && differs_(entry, block) ? 1 : 0;
    entry.checksum = checksum(entry, block);
    std::memcpy(batch.data(), &entry, sizeof entry);
  }
  return entries;
}

// A failed sync may have dropped the dirty pages, so each try writes the whole batch.
bool Ledger::save(Bytes batch) {
  const ssize_t written = pwrite(file_, batch.data(), batch.size(), static_cast<off_t>(length_));
  if (written != static_cast<ssize_t>(batch.size()) || fdatasync(file_) != 0) return false;
  length_ += batch.size();
  return true;
}

}  // namespace witness
