// An application that records what it gets, and saves its cursors as docs/library.md says. Whatever it has
// not synced is lost when it ends. harness/node.py explains its knobs.
#include <fstream>

#include "faults/programs/program.h"

namespace ranpool::faults {
namespace {

/// Its file has a line of a word and two numbers for each value, so that a test can edit it.
struct Saved {
  void load(const std::string& path) {
    std::ifstream file(path);
    std::uint64_t key = 0;
    std::uint64_t value = 0;
    for (std::string word; file >> word >> key >> value;) {
      if (word == "calls") calls = value;
      if (word == "cursor") cursors[key] = value;
      if (word == "aside") aside[{key, generation_of(value)}] = value;
      if (word == "map") map.push_back(value);
    }
  }

  void save(const std::string& path) const {
    std::ofstream file(path + ".new");
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file << "calls 0 " << calls << '\n';
    for (const auto& [place, cursor] : cursors) file << "cursor " << place << ' ' << cursor << '\n';
    for (const auto& [user, cursor] : aside) file << "aside " << user.first << ' ' << cursor << '\n';
    for (const int byte : map) file << "map 0 " << byte << '\n';
    file.close();
    std::filesystem::rename(path + ".new", path);
  }

  bool operator==(const Saved&) const = default;

  std::uint64_t calls = 0;  ///< tells the judge how much of the record a start still has
  std::map<UserId, Seq> cursors;
  std::map<std::pair<UserId, Generation>, Seq> aside;
  std::vector<std::uint8_t> map;
};

class Recorder final : public upper::Application {
 public:
  Recorder(Program& program, Network network) : program_(program), network_(std::move(network)) {
    now_.load(program.text("cursors"));
    synced_ = now_;
    program.note("start", 0, 0, now_.calls);
  }

  Seq cursor(UserId user) const override { return now_.cursors.contains(user) ? now_.cursors.at(user) : 0; }

  std::vector<Seq> cursors_aside(UserId user) const override {
    std::vector<Seq> cursors;
    for (const auto& [owner, cursor] : now_.aside)
      if (owner.first == user) cursors.push_back(cursor);
    return cursors;
  }

  std::size_t most_aside() const override {
    if (gettid() != getpid()) program_.note("other_thread");
    return program_.whole("most_aside");
  }

  void deliver(UserId user, Seq seq, Bytes block, Nanos /*now*/) override {
    take("deliver", user, seq, block);
  }

  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos /*now*/) override {
    take("in_doubt", user, seq, block);
  }

  void gap(UserId user, Seq seq, Seq next, Nanos /*now*/) override {
    called("gap", user, seq, next);
    cursor_of(user, seq) = next;
  }

  void given_up(UserId user, Seq seq, Seq next, Nanos /*now*/) override {
    called("given_up", user, seq, next);
    cursor_of(user, seq) = next;
  }

  void end(UserId user, Seq next, Nanos /*now*/) override {
    called("end", user, next, 0);
    if (now_.aside.erase({user, generation_of(next) - 1}) == 0) now_.cursors[user] = next;
  }

  void set_aside(UserId user, Seq seq, Seq next, Nanos /*now*/) override {
    called("set_aside", user, seq, next);
    now_.aside[{user, generation_of(seq)}] = seq;
    now_.cursors[user] = next;
  }

  void save_map(Bytes record) override { now_.map.assign(record.begin(), record.end()); }

  Bytes synced_map() override { return synced_.map; }

  std::size_t unsynced(Nanos /*now*/) override {
    program_.read_knobs();
    const int every = program_.whole("sync_slots");
    if (every > 0 && ++slots_ % every == 0 && now_ != synced_) {
      now_.save(program_.text("cursors"));
      synced_ = now_;
      program_.note("synced", 0, 0, now_.calls);
    }
    return now_.calls - synced_.calls;
  }

  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    if (program_.whole("downlink") == 0) return {};
    const fapi::PuschPdu pdu = downlink_of(network_, carrier, slot);
    bytes_ = payload_of(pdu.seq, pdu.rb_size, pdu.mcs_index);
    bytes_.resize(bytes_.size() + kCheckBytes);
    write_check(pdu.ue, pdu.seq, bytes_);
    block_ = {pdu.ue, pdu.rb_start, pdu.rb_size, pdu.mcs_index, bytes_};
    program_.note("submit", carrier, cursor(pdu.ue), pdu.ue, slot);
    return {&block_, 1};
  }

  bool wants_blank_slots() const override { return program_.whole("blank_slots") != 0; }

  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    program_.note("blank", carrier, 0, is_certain ? 1 : 0, slot);
  }

 private:
  void called(std::string_view kind, UserId user, Seq seq, std::uint64_t value) {
    program_.note(kind, user, seq, value);
    ++now_.calls;
  }

  void take(std::string_view kind, UserId user, Seq seq, Bytes block) {
    called(kind, user, seq, digest(block.first(block.size() - kCheckBytes)));
    cursor_of(user, seq) = seq + 1;
  }

  Seq& cursor_of(UserId user, Seq seq) {
    const auto own = now_.aside.find({user, generation_of(seq)});
    return own != now_.aside.end() ? own->second : now_.cursors[user];
  }

  Program& program_;
  Network network_;
  Saved now_;
  Saved synced_;
  std::uint64_t slots_ = 0;
  std::vector<std::uint8_t> bytes_;
  upper::DownlinkBlock block_;
};

void live(Program& program, const Pool& pool) {
  Recorder recorder(program, pool.network());
  pool.run_upper(program.whole("index"), recorder, program.options());
}

}  // namespace
}  // namespace ranpool::faults

int main(int argc, char** argv) { return ranpool::faults::run(argc, argv, ranpool::faults::live); }
