#include "daemon/salvage.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "base/error.h"
#include "daemon/folder_id.h"
#include "daemon/spool_places.h"
#include "live/durable_file.h"
#include "live/ownership.h"
#include "spool/format.h"

namespace ranpool::daemon {
namespace {

namespace fs = std::filesystem;
using live::FileDisk;
using spool::Format;
using spool::Reading;

Reading read_as_any_server(Bytes file, const protocol::Settings& settings, std::int64_t epoch,
                           const Format::Visit& visit) {
  for (int index = 0; index < settings.servers; ++index) {
    const Reading reading = Format(spool::owner_of(settings, NodeId::server(index), epoch)).read(file, visit);
    if (reading != Reading::kForeign) return reading;
  }
  return Reading::kForeign;
}

std::string_view trouble_of(Reading reading, bool is_whole) {
  if (!is_whole) return "cannot be read to its end";
  if (reading == Reading::kTorn) return "ends in a torn or damaged record, as after a power cut";
  if (reading == Reading::kOtherPool) return "is of another pool";
  return reading == Reading::kForeign ? "is of a later release, or of another number of servers or users"
                                      : "";
}

}  // namespace

Salvage salvage(const fs::path& from, const NodeOptions& heir, const protocol::Settings& settings,
                std::int64_t epoch) {
  if (heir.node.index() >= settings.servers) throw InputError("the pool has no " + heir.node.name());
  const auto files = FileDisk::files_in(from);
  if (files.empty())
    throw InputError(from.string() + " has no spool files. Name one server's folder, such as spool/server-0");
  require_usual_spool_place(heir, epoch);
  const fs::path into = spool_folder(heir);
  const fs::path existing = require_writable_spool(heir);
  FileDisk::make_folder(fs::absolute(into));
  // The folder above may be root's. The server has written its id itself.
  for (fs::path made = fs::absolute(into); made != existing; made = made.parent_path())
    live::hand_over(made, folder_id_file(heir.folder, heir.node));
  if (fs::equivalent(from, into))
    throw InputError(fmt::format("{} reads {} by itself when it starts", heir.node.name(), from.string()));
  // A server that starts meanwhile waits for this lock, and so never makes a file of the same number.
  const live::Descriptor lock(live::checked(open(into.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open"));
  if (flock(lock.number(), LOCK_EX | LOCK_NB) != 0)
    throw InputError(heir.node.name() + " is running. Stop it first, and start it again afterwards");
  fs::permissions(into, fs::perms::owner_all);
  note_spool_place(heir, epoch);

  const auto present = FileDisk::files_in(into);
  FileDisk::FileNumber next = present.empty() ? 0 : present.rbegin()->first + 1;
  const Format format(spool::owner_of(settings, heir.node, epoch));
  FileDisk source({.folder = from, .epoch = epoch, .is_written = false});
  Salvage result;
  for (const auto& [number, length] : files) {
    const FileDisk::Contents contents = source.read(number).value_or(FileDisk::Contents{{}, false});
    std::vector<std::uint8_t> write;
    std::size_t size = 0;
    const Reading reading =
        read_as_any_server(contents.bytes, settings, epoch, [&](const protocol::Copy& copy, Bytes block) {
          write.resize(
              Format::padded(size + Format::kHeaderBytes + Format::kRecordOverheadBytes + block.size()));
          size = format.append(write.data(), size, copy, block);
          ++result.blocks;
        });
    if (const std::string_view trouble = trouble_of(reading, contents.is_whole); !trouble.empty())
      result.troubles.push_back(fmt::format("{} {}", FileDisk::path_of(from, number).string(), trouble));
    if (size == 0) continue;
    const Bytes file = Format::pad(write.data(), size);
    live::replace_file(FileDisk::path_of(into, next++),
                       {reinterpret_cast<const char*>(file.data()), file.size()});
  }
  return result;
}

}  // namespace ranpool::daemon
