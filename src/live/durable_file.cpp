#include "live/durable_file.h"

#include <random>

#include "history/file.h"
#include "live/ownership.h"

namespace ranpool::live {

namespace fs = std::filesystem;
using history::File;

std::string unique_writer() {
  std::random_device random;
  return std::to_string(std::uniform_int_distribution<std::uint64_t>()(random));
}

void sync_folder(const fs::path& folder) {
  try {
    File(folder.empty() ? "." : folder, File::Mode::kRead).sync();
  } catch (const std::system_error& error) {
    // Some network file systems have no such call, since a name is on the server once it is made.
    if (error.code() != std::errc::invalid_argument) throw;
  }
}

void replace_file(const fs::path& file, std::string_view text, std::string_view writer) {
  replace_file(
      file, [text](const fs::path& /*draft*/) { return std::string(text); }, writer);
}

void replace_file(const fs::path& file, const std::function<std::string(const fs::path&)>& text_for,
                  std::string_view writer) {
  const fs::path draft = fs::path(file).concat(".").concat(writer);
  // One that a crashed writer left may belong to another user.
  std::error_code ignored;
  fs::remove(draft, ignored);
  try {
    const File out(draft, File::Mode::kReplace);
    share(draft);
    const std::string text = text_for(draft);
    out.write(0, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    out.sync();
    fs::rename(draft, file);
  } catch (const std::system_error&) {
    fs::remove(draft, ignored);
    throw;
  }
  sync_folder(file.parent_path());
}

}  // namespace ranpool::live
