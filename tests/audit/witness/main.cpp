// An upper node that knows only the installed library. It keeps every block, gap and end on a disk, and
// compares each block with what the rig's device sent. `print` writes its ledger as history lines, a file for
// each carrier.
#include <ranpool/api/pool.h>
#include <xxhash.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <map>

#include "ledger.h"

namespace witness {
namespace {

using ranpool::Nanos;
using ranpool::Seq;
using ranpool::UserId;
using ranpool::upper::DownlinkBlock;
using Kind = Entry::Kind;

constexpr auto kUsage =
    "usage: witness run POOL LEDGER SEED SYNC_MS [STATE [KEYS]]\n"
    "       witness print POOL LEDGER FOLDER";

constexpr std::uint64_t kGoldenGamma = 0x9E3779B97F4A7C15;

std::uint64_t splitmix(std::uint64_t state, std::uint64_t steps) {
  state += steps * kGoldenGamma;
  state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9;
  state = (state ^ state >> 27) * 0x94D049BB133111EB;
  return state ^ state >> 31;
}

// The rig's devices send a SplitMix64 stream that the scenario's seed, the place and the number decide. The
// block's length and its check are compared later, by the digest in the site's own record.
bool differs_from_sent(std::uint64_t seed, const Entry& entry, Bytes block) {
  constexpr std::uint64_t kUplinkLabel = 0x75706C64;
  for (const std::uint64_t label : {kUplinkLabel, std::uint64_t{entry.place}, entry.seq, std::uint64_t{0}}) {
    seed = splitmix(seed, label + 1);
  }
  const std::size_t size = block.size() - ranpool::kCheckBytes;
  for (std::size_t at = 0; at < size; at += sizeof seed) {
    const std::uint64_t word = splitmix(seed, at / sizeof seed + 2);
    if (std::memcmp(&word, &block[at], std::min(sizeof word, size - at)) != 0) return true;
  }
  return false;
}

class Witness final : public ranpool::upper::Application {
 public:
  Witness(const ranpool::Network& network, const std::string& path, std::uint64_t seed, int sync_ms)
      : users_per_carrier_(network.users_per_carrier),
        cursors_(network.users()),
        aside_(network.users()),
        ledger_(path, read_ledger(path, [&](const Entry& entry, Bytes bytes) { take_up(entry, bytes); }),
                std::chrono::milliseconds(sync_ms), [seed](const Entry& entry, Bytes block) {
                  return entry.kind != Kind::kMap && differs_from_sent(seed, entry, block);
                }) {}

  Seq cursor(UserId user) const override { return cursors_[user]; }
  void deliver(UserId user, Seq seq, Bytes block, Nanos now) override {
    take(Kind::kBlock, user, seq, seq + 1, now, block);
  }
  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) override {
    take(Kind::kBlockInDoubt, user, seq, seq + 1, now, block);
  }
  void gap(UserId user, Seq seq, Seq next, Nanos now) override { take(Kind::kGap, user, seq, next, now); }
  void end(UserId user, Seq next, Nanos now) override {
    const auto own = aside_[user].find(ranpool::generation_of(next) - 1);
    take(Kind::kEnd, user, own == aside_[user].end() ? cursors_[user] : own->second, next, now);
  }
  std::size_t most_aside() const override { return 100; }
  void set_aside(UserId user, Seq seq, Seq next, Nanos now) override {
    take(Kind::kAside, user, seq, next, now);
  }
  std::vector<Seq> cursors_aside(UserId user) const override {
    std::vector<Seq> all;
    for (const auto& [generation, seq] : aside_[user]) all.push_back(seq);
    return all;
  }
  std::size_t unsynced(Nanos /*now*/) override {
    const std::size_t entries = ledger_.unsynced();
    for (; !maps_.empty() && maps_.front().first + entries < entries_; maps_.pop_front())
      synced_map_ = maps_.front().second;
    return entries - maps_.size();
  }
  void save_map(Bytes record) override {
    ledger_.append({.kind = Kind::kMap}, record);
    maps_.emplace_back(entries_++, std::vector(record.begin(), record.end()));
  }
  Bytes synced_map() override { return synced_map_; }

  // No two slots are alike, so a wrong one on the air shows.
  std::span<const DownlinkBlock> downlink(ranpool::CarrierId carrier, ranpool::Slot slot) override {
    constexpr int kEverySlots = 16;
    if ((carrier + slot) % kEverySlots != 0) return {};
    const std::uint64_t word = splitmix(slot, carrier);
    std::memcpy(reply_bytes_.data(), &word, sizeof word);
    reply_.user = carrier * users_per_carrier_;
    return {&reply_, 1};
  }

 private:
  void take(Kind kind, UserId user, Seq seq, Seq next, Nanos now, Bytes block = {}) {
    const Entry entry{.seq = seq, .next = next, .now = now, .place = user, .kind = kind};
    ledger_.append(entry, block);
    ++entries_;
    move_cursor(entry);
  }

  void take_up(const Entry& entry, Bytes bytes) {
    if (entry.kind != Kind::kMap) return move_cursor(entry);
    synced_map_.assign(bytes.begin(), bytes.end());
  }

  void move_cursor(const Entry& entry) {
    std::map<ranpool::Generation, Seq>& aside = aside_.at(entry.place);
    const ranpool::Generation generation = ranpool::generation_of(entry.seq);
    if (!aside.contains(generation)) {
      cursors_[entry.place] = entry.next;
      if (entry.kind == Kind::kAside) aside[generation] = entry.seq;
    } else if (entry.kind == Kind::kEnd) {
      aside.erase(generation);
    } else {
      aside[generation] = entry.next;
    }
  }

  int users_per_carrier_;
  std::vector<Seq> cursors_;
  std::vector<std::map<ranpool::Generation, Seq>> aside_;
  std::vector<std::uint8_t> synced_map_;
  /// Those that are not synced yet, each with the count of this life's entries before it.
  std::deque<std::pair<std::size_t, std::vector<std::uint8_t>>> maps_;
  std::size_t entries_ = 0;
  Ledger ledger_;
  std::vector<std::uint8_t> reply_bytes_ = std::vector<std::uint8_t>(ranpool::block_bytes(4, 4));
  DownlinkBlock reply_{.first_prb = 0, .prbs = 4, .mcs = 4, .bytes = reply_bytes_};
};

void run(const ranpool::Pool& pool, std::span<const std::string> words) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const std::stop_source stop;
  std::thread([signals, stop = stop]() mutable {
    int signal = 0;
    if (sigwait(&signals, &signal) == 0) stop.request_stop();
  }).detach();

  Witness witness(pool.network(), words[0], std::stoull(words[1]), std::stoi(words[2]));
  pool.run_upper(0, witness,
                 {.stop = stop.get_token(),
                  .keys = words.size() > 4 ? words[4] : "",
                  .state = words.size() > 3 ? words[3] : ""});
}

void print(const ranpool::Network& network, const std::string& path, const std::filesystem::path& folder) {
  std::vector<std::ofstream> files;
  for (int carrier = 0; carrier < network.sites * network.carriers_per_site; ++carrier) {
    files.emplace_back(folder / std::to_string(carrier)).exceptions(std::ios::failbit | std::ios::badbit);
  }
  read_ledger(path, [&](const Entry& entry, Bytes block) {
    if (entry.kind == Kind::kMap) return;
    std::ofstream& line = files.at(entry.place / network.users_per_carrier);
    const std::uint64_t user =
        std::uint64_t{ranpool::generation_of(entry.seq)} * network.users() + entry.place;
    line << R"({"node":"upper-0","user":)" << user << R"(,"seq":)" << ranpool::count_of(entry.seq)
         << R"(,"t_us":)" << entry.now / 1000 << R"(,"ev":)";
    if (entry.kind == Kind::kEnd) {
      line << R"("end")";
    } else if (entry.kind == Kind::kAside) {
      line << R"("aside")";
    } else if (entry.kind == Kind::kGap) {
      line << R"("gap","next":)" << ranpool::count_of(entry.next);
    } else {
      line << R"("deliver","digest":")" << std::hex << std::setfill('0') << std::setw(16)
           << XXH3_64bits(block.data(), block.size()) << std::dec << '"'
           << (entry.kind == Kind::kBlockInDoubt ? R"(,"in_doubt":true)" : "")
           << (entry.differs != 0 ? R"(,"differs":true)" : "");
    }
    line << "}\n";
  });
  for (std::ofstream& file : files) file.close();
}

}  // namespace
}  // namespace witness

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv, argv + argc);
  if (argc >= 6 && argc <= 8 && words[1] == "run") {
    witness::run(ranpool::Pool(words[2]), std::span(words).subspan(3));
  } else if (argc == 5 && words[1] == "print") {
    witness::print(ranpool::Pool(words[2]).network(), words[3], words[4]);
  } else {
    throw ranpool::InputError(witness::kUsage);
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << "witness: " << error.what() << '\n';
  return 2;
}
