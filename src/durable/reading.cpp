#include "durable/reading.h"

#include <future>
#include <thread>

#include "durable/frames.h"

namespace ranpool::durable {
namespace {

namespace fs = std::filesystem;
using history::File;
using Answer = std::future<std::optional<Content>>;

// Well below the half second after which a takeover pages.
constexpr std::chrono::milliseconds kPatience(200);
constexpr std::chrono::milliseconds kBetweenLooks(5);

std::optional<Content> read_synced(const fs::path& path) {
  const std::optional<File> file = open_if_there(path);
  if (!file) return std::nullopt;
  Content content{read_whole(*file)};
  // Its writer may have died before it did.
  file->sync();
  return content;
}

std::optional<Content> read_twin(const fs::path& path) try {
  std::optional<Content> content = read_synced(path);
  if (!content) return std::nullopt;
  read_frames(content->bytes);
  content->is_of_twin = true;
  return content;
} catch (const std::exception&) {
  return std::nullopt;
}

// Not std::async, whose future would wait for it. Nothing interrupts a call that waits for a lock.
Answer begin(std::optional<Content> (*read)(const fs::path&), const fs::path& path) {
  std::packaged_task<std::optional<Content>(const fs::path&)> task(read);
  Answer answer = task.get_future();
  std::thread(std::move(task), path).detach();
  return answer;
}

bool comes_within(const Answer& answer, std::chrono::milliseconds time) {
  return answer.wait_for(time) == std::future_status::ready;
}

}  // namespace

std::optional<File> open_if_there(const fs::path& path) try {
  return File(path, File::Mode::kRead);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

std::vector<std::uint8_t> read_whole(const File& file) {
  constexpr std::size_t kStep = 1 << 20;
  std::vector<std::uint8_t> bytes;
  for (std::size_t got = kStep; got == kStep;) {
    const std::size_t size = bytes.size();
    bytes.resize(size + kStep);
    got = file.read(size, MutableBytes(bytes).subspan(size));
    bytes.resize(size + got);
  }
  return bytes;
}

std::optional<Content> read_log_or_twin(const fs::path& log, const fs::path& twin) {
  if (!fs::exists(twin)) return read_synced(log);
  Answer of_log = begin(read_synced, log);
  if (comes_within(of_log, kPatience)) return of_log.get();
  Answer of_twin = begin(read_twin, twin);
  while (!comes_within(of_twin, kBetweenLooks)) {
    if (comes_within(of_log, {})) return of_log.get();
  }
  if (std::optional<Content> content = of_twin.get()) return content;
  return of_log.get();
}

}  // namespace ranpool::durable
