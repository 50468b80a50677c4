// An upper node that knows only the installed library. It keeps every block, gap and end on a disk, and
// compares each block with what the rig's device sent. `print` writes its ledger as history lines, a file for
// each carrier.
#include <ranpool/api/pool.h>
#include <xxhash.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <map>

#include "ledger.h"

namespace witness {
namespace {

namespace upper = ranpool::upper;
using ranpool::Nanos;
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
        ledger_(path, read_ledger(path, [&](const Entry& entry, Bytes) { take_up(entry.pools); }),
                std::chrono::milliseconds(sync_ms),
                [seed](const Entry& entry, Bytes block) { return differs_from_sent(seed, entry, block); }) {}

  // A drill has one of these at a time, and never restores its file.
  void claim(int /*site*/) override {}
  std::optional<std::vector<upper::Entry>> ledger(int site) override {
    std::vector<upper::Entry> entries;
    for (const auto& [key, entry] : found_[site]) entries.push_back(entry);
    return entries;
  }
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    take(Kind::kBlock, block, {}, entry, now);
  }
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    take(Kind::kBlock, block, {.in_doubt = true}, entry, now);
  }
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override {
    take(Kind::kRecovered, block, flags, entry, now);
  }
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    take(Kind::kGap, range, entry, now);
  }
  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    take(Kind::kGivenUp, range, entry, now);
  }
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override {
    take(is_settled ? Kind::kEnd : Kind::kUnsettledEnd, {user.place, ranpool::first_seq(user.generation)},
         entry, now);
  }
  void note(const upper::Entry& entry, Nanos now) override { take(Kind::kNote, {}, entry, now); }
  std::size_t unsynced(Nanos /*now*/) override { return ledger_.unsynced(); }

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
  void take(Kind kind, const upper::Block& block, upper::Flags flags, const upper::Entry& entry, Nanos now) {
    ledger_.append({.seq = block.seq,
                    .now = now,
                    .place = block.user,
                    .kind = kind,
                    .in_doubt = static_cast<std::uint16_t>(flags.in_doubt),
                    .may_repeat = static_cast<std::uint16_t>(flags.may_repeat),
                    .pools = entry},
                   block.bytes);
  }

  void take(Kind kind, const upper::Range& range, const upper::Entry& entry, Nanos now) {
    ledger_.append({.seq = range.seq,
                    .next = range.next,
                    .now = now,
                    .place = range.user,
                    .kind = kind,
                    .pools = entry});
  }

  void take_up(const upper::Entry& entry) {
    auto& own = found_[static_cast<int>(entry.site)];
    own[entry.key] = entry;
    if (entry.is_empty()) own.erase(entry.key);
  }

  int users_per_carrier_;
  std::map<int, std::map<std::uint32_t, upper::Entry>> found_;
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
    if (entry.kind == Kind::kNote) return;
    std::ofstream& line = files.at(entry.place / network.users_per_carrier);
    const std::uint64_t user =
        std::uint64_t{ranpool::generation_of(entry.seq)} * network.users() + entry.place;
    line << R"({"node":"upper-0","user":)" << user << R"(,"seq":)" << ranpool::count_of(entry.seq)
         << R"(,"t_us":)" << entry.now / 1000 << R"(,"ev":)";
    if (entry.kind == Kind::kEnd || entry.kind == Kind::kUnsettledEnd) {
      line << R"("end")" << (entry.kind == Kind::kUnsettledEnd ? R"(,"unsettled":true)" : "");
    } else if (entry.kind == Kind::kGap || entry.kind == Kind::kGivenUp) {
      line << R"("gap","next":)" << ranpool::count_of(entry.next)
           << (entry.kind == Kind::kGivenUp ? R"(,"given_up":true)" : "");
    } else {
      line << (entry.kind == Kind::kBlock ? R"("deliver")" : R"("recovered")") << R"(,"digest":")" << std::hex
           << std::setfill('0') << std::setw(16) << XXH3_64bits(block.data(), block.size()) << std::dec << '"'
           << (entry.in_doubt != 0 ? R"(,"in_doubt":true)" : "")
           << (entry.may_repeat != 0 ? R"(,"may_repeat":true)" : "")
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
