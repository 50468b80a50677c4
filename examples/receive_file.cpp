// Plays upper node 0 of a running pool: receives the file that user 0 sends (`traffic.file`), and sends that
// user its progress on the downlink. Killed at any moment, or after a power cut, it carries on from its last
// sync. With CRASH_AT it kills itself at that many bytes, with a block written but not yet synced.
#include <fcntl.h>
#include <ranpool/api/pool.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <iostream>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

namespace {

using ranpool::Bytes;
using ranpool::Nanos;
using ranpool::Seq;
using ranpool::UserId;
using ranpool::upper::DownlinkBlock;

constexpr UserId kSender = 0;
constexpr std::size_t kHeaderBytes = 4;

void require(bool done, const std::string& what) {
  if (!done) throw std::system_error(errno, std::generic_category(), what);
}

int open_file(const std::string& path, int flags = O_RDWR | O_CREAT) {
  const int file = open(path.c_str(), flags | O_CLOEXEC, 0644);
  require(file >= 0, path);
  return file;
}

struct Progress {
  std::size_t blocks = 0;
  std::size_t bytes = 0;
  bool whole = false;
};

/// All that must be saved beside the file's bytes. It is replaced in one step, once those are on the disk.
struct Checkpoint {
  void load(const std::string& path) {
    const int file = open_file(path);
    const bool read_all =
        read(file, &progress, sizeof progress) == 0 || read(file, cursors.data(), size()) == size();
    map.resize(std::filesystem::file_size(path) - lseek(file, 0, SEEK_CUR));
    require(read(file, map.data(), map.size()) == std::ssize(map), path);
    close(file);
    if (!read_all) throw ranpool::InputError(path + " is of another network");
  }

  void save(const std::string& path) const {
    // A crash may have left a longer one, whose end would pass for part of the map.
    const int file = open_file(path + ".new", O_WRONLY | O_CREAT | O_TRUNC);
    require(write(file, &progress, sizeof progress) == sizeof progress &&
                write(file, cursors.data(), size()) == size() &&
                write(file, map.data(), map.size()) == std::ssize(map) && fdatasync(file) == 0 &&
                close(file) == 0,
            path);
    std::filesystem::rename(path + ".new", path);
    const int folder = open_file(std::filesystem::absolute(path).parent_path(), O_RDONLY);
    require(fsync(folder) == 0 && close(folder) == 0, path);
  }

  ssize_t size() const { return std::ssize(std::as_bytes(std::span(cursors))); }

  Progress progress;
  std::vector<Seq> cursors;
  std::vector<std::uint8_t> map;  ///< the rest of the file
};

class Receiver final : public ranpool::upper::Application {
 public:
  Receiver(const ranpool::Network& network, const std::string& path, std::size_t crash_at)
      : file_(open_file(path)), checkpoint_path_(path + ".checkpoint"), crash_at_(crash_at) {
    now_.cursors.resize(network.users());
    now_.load(checkpoint_path_);
    // The last life may have died before this was on the disk, and `cursor` must give only what is.
    sync(now_);
    synced_map_ = batch_map_ = now_.map;
    require(ftruncate(file_, static_cast<off_t>(now_.progress.bytes)) == 0, path);
    // Before `run_upper`, which may confine this thread, and any that it starts, to a polling core.
    syncer_ = std::jthread([this, saved = now_](const std::stop_token& stop) { keep_syncing(saved, stop); });
  }

  Progress progress() const { return now_.progress; }

  Seq cursor(UserId user) const override { return now_.cursors[user]; }

  void deliver(UserId user, Seq seq, Bytes block, Nanos /*now*/) override {
    if (user == kSender && !now_.progress.whole) append(seq, block);
    move(user, seq + 1);
  }

  // The file's bytes are the same whether or not their device heard the ACK.
  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) override {
    deliver(user, seq, block, now);
  }

  // After a gap the file is not whole until its device has sent it again.
  void gap(UserId user, Seq /*seq*/, Seq next, Nanos /*now*/) override { move(user, next); }

  // One file has one sender at a time, so a site's new users may wait for its old ones.
  std::size_t most_aside() const override { return 0; }
  void set_aside(UserId /*user*/, Seq /*seq*/, Seq /*next*/, Nanos /*now*/) override {}
  std::vector<Seq> cursors_aside(UserId /*user*/) const override { return {}; }

  void end(UserId user, Seq next, Nanos /*now*/) override { move(user, next); }

  void save_map(Bytes record) override {
    now_.map.assign(record.begin(), record.end());
    const std::scoped_lock lock(mutex_);
    batch_map_ = now_.map;
    wake_.notify_one();
  }

  Bytes synced_map() override {
    const std::scoped_lock lock(mutex_);
    return told_map_ = synced_map_;
  }

  std::size_t unsynced(Nanos /*now*/) override {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    if (!moves_.empty()) {
      batch_.insert(batch_.end(), moves_.begin(), moves_.end());
      batch_progress_ = now_.progress;
      unsynced_ += moves_.size();
      moves_.clear();
      wake_.notify_one();
    }
    return unsynced_;
  }

  std::span<const DownlinkBlock> downlink(ranpool::CarrierId carrier, ranpool::Slot /*slot*/) override {
    if (carrier != 0) return {};
    const std::string text = "received " + std::to_string(progress().bytes) + '\n';
    std::ranges::copy(text, reply_bytes_.begin());
    return {&reply_, 1};
  }

 private:
  using Moves = std::vector<std::pair<UserId, Seq>>;

  void move(UserId user, Seq cursor) {
    now_.cursors[user] = cursor;
    moves_.emplace_back(user, cursor);
  }

  // A sync takes longer than a slot, so it runs beside the pool's thread and takes a batch at a time.
  void keep_syncing(Checkpoint saved, const std::stop_token& stop) try {
    std::unique_lock lock(mutex_);
    while (wake_.wait(lock, stop, [&] { return !batch_.empty() || batch_map_ != saved.map; })) {
      const Moves batch = std::exchange(batch_, {});
      if (!batch.empty()) saved.progress = batch_progress_;
      saved.map = batch_map_;
      lock.unlock();
      for (const auto& [user, cursor] : batch) saved.cursors[user] = cursor;
      sync(saved);
      lock.lock();
      unsynced_ -= batch.size();
      synced_map_ = saved.map;
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
  }

  void sync(const Checkpoint& checkpoint) const {
    require(fdatasync(file_) == 0, "sync");
    checkpoint.save(checkpoint_path_);
  }

  void append(Seq seq, Bytes block) {
    if (block.size() <= kHeaderBytes + ranpool::kCheckBytes)
      throw ranpool::InputError("user 0 is not sending a file: set traffic.file");
    // A device that starts afresh, as after its site's reboot, sends the file again from its start.
    if (ranpool::count_of(seq) != now_.progress.blocks) return;
    std::size_t left = 0;
    for (const std::uint8_t byte : block.first(kHeaderBytes)) left = left << 8 | byte;
    const std::size_t count = std::min(left, block.size() - kHeaderBytes - ranpool::kCheckBytes);
    const std::size_t bytes = now_.progress.bytes;
    require(
        pwrite(file_, &block[kHeaderBytes], count, static_cast<off_t>(bytes)) == static_cast<ssize_t>(count),
        "write");
    if (bytes + count >= crash_at_) crash();
    now_.progress = {now_.progress.blocks + 1, bytes + count, count == left};
  }

  void crash() {
    syncer_ = {};
    sync(now_);
    require(std::raise(SIGKILL) == 0, "raise");
  }

  int file_;
  std::string checkpoint_path_;
  std::size_t crash_at_;
  Checkpoint now_;
  std::vector<std::uint8_t> told_map_;
  Moves moves_;  ///< since the last slot
  std::vector<std::uint8_t> reply_bytes_ = std::vector<std::uint8_t>(ranpool::block_bytes(4, 4));
  DownlinkBlock reply_{.user = kSender, .first_prb = 0, .prbs = 4, .mcs = 4, .bytes = reply_bytes_};

  std::mutex mutex_;  ///< for the rest
  std::condition_variable_any wake_;
  Moves batch_;
  Progress batch_progress_;
  std::vector<std::uint8_t> batch_map_;
  std::vector<std::uint8_t> synced_map_;
  std::size_t unsynced_ = 0;
  std::exception_ptr failure_;
  std::jthread syncer_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4) throw ranpool::InputError("usage: receive_file POOL_FOLDER FILE [CRASH_AT]");
  const ranpool::Pool pool(argv[1]);
  Receiver receiver(pool.network(), argv[2], argc == 4 ? std::stoul(argv[3]) : SIZE_MAX);
  std::cerr << "receive_file: starting at byte " << receiver.progress().bytes << '\n';
  pool.run_upper(0, receiver);
  const Progress end = receiver.progress();
  std::cerr << "receive_file: " << end.bytes << " bytes in " << end.blocks << " blocks"
            << (end.whole ? "\n" : ", and the run ended before the file did\n");
  return end.whole ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "receive_file: " << error.what() << '\n';
  return 2;
}
