// An application that records what it gets, and saves its ledgers as upper/application.h says. Whatever it
// has not synced is lost when it ends. harness/node.py explains its knobs.
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <mutex>
#include <random>

#include "api/durable_application.h"
#include "faults/programs/program.h"
#include "upper/import.h"

namespace ranpool::faults {
namespace {

/// Its file has a line for each value, so that a test can edit it.
struct Saved {
  static Saved load(const std::string& path) {
    Saved saved;
    std::ifstream file(path);
    for (std::string word; file >> word;) {
      if (word == "claim") file >> saved.claim;
      if (word == "calls") file >> saved.calls;
      if (word == "cursor") file >> saved.cursors.emplace_back().user >> saved.cursors.back().seq;
      if (word != "entry") continue;
      upper::Entry entry;
      file >> entry.site >> entry.key >> word;
      for (std::size_t at = 0; at < entry.value.size(); ++at)
        entry.value[at] = std::stoi(word.substr(2 * at, 2), nullptr, 16);
      saved.put(entry);
    }
    return saved;
  }

  void save(const std::string& path) const {
    std::ofstream file(path + ".new");
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file << "claim " << claim << "\ncalls " << calls << '\n';
    for (const auto& [key, entry] : entries)
      file << fmt::format("entry {} {} {:02x}\n", entry.site, entry.key, fmt::join(entry.value, ""));
    file.close();
    std::filesystem::rename(path + ".new", path);
  }

  void put(const upper::Entry& entry) {
    entries[{entry.site, entry.key}] = entry;
    if (entry.is_empty()) entries.erase({entry.site, entry.key});
  }

  std::uint64_t claim = 0;  ///< new with each save, so that a restore shows as another's claim does
  std::uint64_t calls = 0;  ///< tells the judge how much of the record a start still has
  std::map<std::pair<std::uint32_t, std::uint32_t>, upper::Entry> entries;
  std::vector<upper::StoredCursor> cursors;  ///< as of an earlier release, to be imported
};

/// Among the processes that share the file.
class Lock {
 public:
  explicit Lock(const std::string& path)
      : file_(checked(open((path + ".lock").c_str(), O_RDWR | O_CREAT, 0644), path)) {
    checked(flock(file_, LOCK_EX), path);
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() { close(file_); }

 private:
  int file_;
};

void note_block(const Program& program, std::string_view kind, const upper::Block& block,
                upper::Flags flags) {
  program.note(kind, block.user, block.seq, digest(block.bytes.first(block.bytes.size() - kCheckBytes)),
               (flags.in_doubt ? 1 : 0) + (flags.may_repeat ? 2 : 0));
}

class Recorder final : public upper::Application {
 public:
  Recorder(Program& program, const Network& network) : program_(program), network_(network) {}

  void claim(int /*site*/) override {
    if (now_.claim != 0) return;
    const Lock lock(program_.text("ledgers"));
    now_ = Saved::load(program_.text("ledgers"));
    std::map<int, std::vector<upper::StoredCursor>> by_site;
    for (const upper::StoredCursor& cursor : now_.cursors)
      by_site[static_cast<int>(cursor.user) / (network_.users() / network_.sites)].push_back(cursor);
    for (const auto& [site, cursors] : by_site) {
      for (const upper::Entry& entry : upper::imported_ledger(network_.epoch, site, cursors)) now_.put(entry);
    }
    save();
    program_.note("start", 0, 0, now_.calls);
  }

  std::optional<std::vector<upper::Entry>> ledger(int site) override {
    std::vector<upper::Entry> entries;
    for (const auto& [key, entry] : now_.entries)
      if (static_cast<int>(entry.site) == site) entries.push_back(entry);
    return entries;
  }

  std::size_t most_entries() const override {
    if (gettid() != getpid()) program_.note("other_thread");
    return program_.whole("most_entries");
  }

  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos /*now*/) override {
    work();
    take("deliver", block, {}, entry);
  }

  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos /*now*/) override {
    work();
    take("in_doubt", block, {}, entry);
  }

  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos /*now*/) override {
    take("recovered", block, flags, entry);
  }

  void gap(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) override {
    program_.note("gap", range.user, range.seq, range.next);
    called(entry);
  }

  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos /*now*/) override {
    program_.note("given_up", range.user, range.seq, range.next);
    called(entry);
  }

  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos /*now*/) override {
    program_.note("end", user.place, first_seq(user.generation + 1), is_settled ? 1 : 0);
    called(entry);
  }

  void note(const upper::Entry& entry, Nanos /*now*/) override {
    now_.put(entry);
    ++unsynced_;
  }

  std::size_t unsynced(Nanos /*now*/) override {
    program_.read_knobs();
    const int every = program_.whole("sync_slots");
    if (every > 0 && ++slots_ % every == 0 && unsynced_ > 0) {
      const Lock lock(program_.text("ledgers"));
      if (Saved::load(program_.text("ledgers")).claim != now_.claim)
        throw ReplacedError("the ledgers have been claimed by another process, or restored");
      save();
      program_.note("synced", 0, 0, now_.calls);
    }
    return unsynced_;
  }

  void attached(const upper::User& user) override { attached_[user.place] = user.generation; }

  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    // As a mere sender it is asked nothing else.
    if (now_.claim == 0) program_.read_knobs();
    if (program_.whole("downlink") == 0) return {};
    const fapi::PuschPdu pdu = downlink_of(network_, carrier, slot);
    bytes_ = payload_of(pdu.seq, pdu.rb_size, pdu.mcs_index);
    bytes_.resize(bytes_.size() + kCheckBytes);
    write_check(pdu.ue, pdu.seq, bytes_);
    block_ = {pdu.ue, pdu.rb_start, pdu.rb_size, pdu.mcs_index, bytes_};
    program_.note("submit", carrier, first_seq(attached_[pdu.ue]), pdu.ue, slot);
    return {&block_, 1};
  }

  bool wants_blank_slots() const override { return program_.whole("blank_slots") != 0; }

  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    program_.note("blank", carrier, 0, is_certain ? 1 : 0, slot);
  }

 private:
  void work() const {
    if (const int work_us = program_.whole("work_us"); work_us > 0) usleep(work_us);
  }

  void called(const upper::Entry& entry) {
    note(entry, 0);
    ++now_.calls;
  }

  void take(std::string_view kind, const upper::Block& block, upper::Flags flags, const upper::Entry& entry) {
    note_block(program_, kind, block, flags);
    called(entry);
  }

  void save() {
    now_.claim = std::uniform_int_distribution<std::uint64_t>(1)(random_);
    now_.save(program_.text("ledgers"));
    unsynced_ = 0;
  }

  Program& program_;
  const Network& network_;
  Saved now_;
  std::size_t unsynced_ = 0;
  std::random_device random_;
  std::map<UserId, Generation> attached_;
  std::uint64_t slots_ = 0;
  std::vector<std::uint8_t> bytes_;
  upper::DownlinkBlock block_;
};

/// Notes a site's records as Recorder does its calls, each after its number.
class SiteRecorder final : public Receiver {
 public:
  SiteRecorder(const Program& program, int site) : program_(program), site_(site) {}

  void restore(Bytes /*checkpoint*/) override {}
  std::vector<std::uint8_t> checkpoint() override { return {}; }
  void take(const Record& record) override {
    constexpr std::array kKinds = {"deliver", "in_doubt", "recovered", "gap", "given_up", "end"};
    static std::mutex in_pairs;
    const std::scoped_lock lock(in_pairs);
    program_.note("number", site_, 0, record.number);
    const char* kind = kKinds.at(static_cast<std::size_t>(record.kind));
    const upper::Block& block = record.block;
    if (record.kind == Record::Kind::kEnd) {
      program_.note(kind, block.user, first_seq(generation_of(block.seq) + 1), record.is_settled ? 1 : 0);
    } else if (block.bytes.empty()) {
      program_.note(kind, block.user, block.seq, record.next);
    } else {
      note_block(program_, kind, block, record.flags);
    }
  }

 private:
  const Program& program_;
  int site_;
};

void live(Program& program, const Pool& pool) {
  Network network = pool.network();
  Recorder recorder(program, network);
  AttachOptions options = program.options(network);
  options.on_loss = [&] { program.note("loss"); };
  if (program.text("shared").empty()) return pool.run_upper(program.whole("index"), recorder, options);
  DurableApplication application(program.text("shared"),
                                 [&](int site) { return std::make_unique<SiteRecorder>(program, site); },
                                 {.sender = &recorder, .checkpoint_bytes = 1 << 16});
  program.note("start");
  pool.run_upper(program.whole("index"), application, options);
  application.finish();
}

}  // namespace
}  // namespace ranpool::faults

int main(int argc, char** argv) { return ranpool::faults::run(argc, argv, ranpool::faults::live); }
