// Plays upper node 0 of a running pool, and receives the file that user 0 sends (`traffic.file`). Killed at
// any moment, or after a power cut, it carries on. With CRASH_AT it kills itself at that many bytes.
#include "receive_file.h"

#include <fcntl.h>
#include <ranpool/api/durable_application.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <iostream>

struct FileReceiver final : ranpool::Receiver {
  void restore(ranpool::Bytes saved) override {
    if (saved.size() == sizeof got) std::memcpy(&got, saved.data(), sizeof got);
    if (lseek(file, 0, SEEK_END) < static_cast<off_t>(got.bytes))
      throw ranpool::InputError("the file is shorter than its records say. Restore both from one backup");
    replier.bytes = got.bytes;
    std::cerr << "receive_file: starting at byte " << got.bytes << '\n';
  }
  // A device that starts afresh sends the file again from its start, so any block with the next count will
  // do.
  void take(const ranpool::Record& record) override {
    const ranpool::upper::Block& block = record.block;
    if (block.user != 0 || block.bytes.empty() || got.whole != 0 ||
        ranpool::count_of(block.seq) != got.blocks)
      return;
    const auto [bytes, is_last] = part_of_file(block.bytes);
    require(pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(got.bytes)) == std::ssize(bytes),
            "write");
    got = {got.blocks + 1, got.bytes + bytes.size(), is_last ? 1U : 0U};
    // Until now, whatever lay beyond might have been the only copy of a part.
    if (is_last) require(ftruncate(file, static_cast<off_t>(got.bytes)) == 0, "truncate");
    replier.bytes = got.bytes;
    if (got.bytes >= crash_at) require(std::raise(SIGKILL) == 0, "raise");
  }
  std::vector<std::uint8_t> checkpoint() override {
    require(fdatasync(file) == 0, "sync");
    return got.saved();
  }

  int file = -1;
  std::size_t crash_at = SIZE_MAX;
  Progress got;
  Replier replier;
};

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4) throw ranpool::InputError("usage: receive_file POOL_FOLDER FILE [CRASH_AT]");
  const std::string path = argv[2];
  if (std::filesystem::exists(path + ".checkpoint"))
    throw ranpool::InputError("run import_cursors on " + path + " first");
  FileReceiver receiver;
  require((receiver.file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644)) >= 0, path);
  if (argc == 4) receiver.crash_at = std::stoul(argv[3]);
  ranpool::DurableApplication application(path + ".records", receiver, {.sender = &receiver.replier});
  bool may_have_lost = false;
  ranpool::Pool(argv[1]).run_upper(0, application, {.on_loss = [&] { may_have_lost = true; }});
  application.finish();
  std::cerr << "receive_file: " << receiver.got.bytes << " bytes in " << receiver.got.blocks << " blocks"
            << (receiver.got.whole != 0 ? "\n" : ", and the run ended before the file did\n");
  return receiver.got.whole != 0 && !may_have_lost ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "receive_file: " << error.what() << '\n';
  return dynamic_cast<const ranpool::ReplacedError*>(&error) != nullptr ? 4 : 2;
}
