#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "api/durable_application.h"
#include "durable/frames.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;

struct Reader final : Receiver {
  void restore(Bytes saved) override { last.assign(saved.begin(), saved.end()); }
  void take(const Record& record) override { restore(record.block.bytes); }
  std::vector<std::uint8_t> checkpoint() override { return last; }

  std::vector<std::uint8_t> last;
};

struct Folder {
  Folder() {
    if (mkdtemp(path.data()) == nullptr) std::abort();
  }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  }

  std::string path = (fs::temp_directory_path() / "ranpool-fuzz-XXXXXX").string();
};

/// No fuzzer guesses a checksum, so the input is bodies, each after its length, and then a tail.
std::vector<std::uint8_t> log_of(Bytes input) {
  const durable::FileHead head;
  std::vector<std::uint8_t> file(sizeof head);
  std::memcpy(file.data(), &head, sizeof head);
  for (; !input.empty() && input[0] < input.size(); input = input.subspan(1 + input[0])) {
    durable::Batch batch;
    batch.add(input.subspan(1, input[0]));
    const Bytes frame = batch.place(head.salt, file.size(), file.size());
    file.insert(file.end(), frame.begin(), frame.end());
  }
  file.insert(file.end(), input.begin(), input.end());
  return file;
}

std::vector<upper::Entry> start_in(const fs::path& folder, Reader& reader) {
  DurableApplication application(folder, reader);
  application.claim(0);
  application.resume(0);
  application.finish();
  return application.ledger(0).value();
}

/// A log is refused with a message, or a second start finds what the first did.
void play(std::uint8_t harm, Bytes input) {
  std::vector<std::uint8_t> file = log_of(input);
  if (harm >= 128) file[(harm - 128) * file.size() / 128] ^= 1;
  const Folder folder;
  std::ofstream(folder.path + "/1.log", std::ios::binary)
      .write(reinterpret_cast<const char*>(file.data()), std::ssize(file));
  Reader first;
  std::vector<upper::Entry> entries;
  try {
    entries = start_in(folder.path, first);
  } catch (const InputError&) {
    return;
  }
  Reader second;
  if (start_in(folder.path, second) != entries || second.last != first.last) std::abort();
}

}  // namespace
}  // namespace ranpool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0) ranpool::play(data[0], {data + 1, data + size});
  return 0;
}
