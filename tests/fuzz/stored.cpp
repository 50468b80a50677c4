#include <fmt/core.h>

#include <cstdlib>
#include <fstream>

#include "base/error.h"
#include "daemon/joined.h"
#include "daemon/lineage_files.h"
#include "daemon/progress_file.h"
#include "daemon/spool_places.h"
#include "history/digest.h"
#include "history/stream.h"
#include "membership/map_store.h"
#include "upper/map_record.h"

namespace ranpool {
namespace {

namespace fs = std::filesystem;

constexpr NodeId kServer = NodeId::server(0);

Bytes bytes_of(const std::string& text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// A server's folder, in which each call puts the input in the place of one file and has that read.
class Folder {
 public:
  Folder() : path_((fs::temp_directory_path() / "ranpool-fuzz-XXXXXX").string()) {
    if (mkdtemp(path_.data()) == nullptr) std::abort();
    settings_.servers = settings_.sites = 4;
    settings_.epoch = 1;
    // The lineage file's name depends on the host and the folder.
    const auto files = std::make_shared<daemon::LineageFiles>(path_, settings_, std::vector{kServer});
    files->of(kServer).raise_own(1);
    const std::jthread saving = files->keep_saving([](const std::string& /*trouble*/) { std::abort(); });
    while (files->names().empty()) std::this_thread::yield();
    lineage_ = files->names();
  }
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  void map(const std::string& text) const {
    put(membership::kMapFile, text);
    const auto store = membership::open_store(path_);
    const std::string saved = roster_of(*store, store->read({}), settings_).json();
    if (membership::Roster(settings_, saved).json() != saved) std::abort();
  }
  void joined(const std::string& text) const {
    put(daemon::kJoinedFile, text);
    daemon::joined_version(path_, settings_.epoch);
    live::AddressBook book;
    book.spares = {kServer};
    daemon::add_joined(book, path_, settings_, kServer, [](live::Address /*address*/) { return true; });
  }
  void lineage(const std::string& text) const {
    put(lineage_, text);
    daemon::LineageFiles(path_, settings_, {kServer}).of(kServer).record();
  }
  void progress(const std::string& text) const {
    put("server-0.progress", fmt::format("{}checksum {:016x}\n", text, history::digest(bytes_of(text))));
    const daemon::ProgressFile file(path_, settings_, kServer);
  }
  void spool_places(const std::string& text) const {
    // The file names folders, which must not lie outside this one.
    if (text.find_first_of("/\\") != std::string::npos || text.find("..") != std::string::npos) return;
    put("server-0.spools", text);
    daemon::NodeOptions options;
    options.folder = path_;
    options.node = kServer;
    daemon::describe_spool_places(options, deployment_);
  }

 private:
  void put(const fs::path& name, const std::string& text) const { std::ofstream(path_ / name) << text; }

  std::string path_;
  fs::path lineage_;
  config::Deployment deployment_;
  protocol::Settings& settings_ = deployment_.settings;
};

void map_record(Bytes record) {
  const auto saved_again = [](Bytes bytes) {
    upper::Orphanings orphanings;
    const node::Members members = upper::read_map_record(bytes, &orphanings);
    return upper::map_record(members, orphanings);
  };
  const std::vector<std::uint8_t> saved = saved_again(record);
  if (saved_again(saved) != saved) std::abort();
}

void read_as(char kind, const std::string& text) {
  static const Folder folder;
  if (kind == 'm') folder.map(text);
  if (kind == 'j') folder.joined(text);
  if (kind == 'l') folder.lineage(text);
  if (kind == 'p') folder.progress(text);
  if (kind == 's') folder.spool_places(text);
  if (kind == 'r') map_record(bytes_of(text));
  if (kind == 'h') history::Stream({}, bytes_of(text)).for_each([](const auto&... /*event*/) {});
}

}  // namespace
}  // namespace ranpool

/// What a node has stored is read, or refused with a message. The first byte says which kind it is.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    if (size > 0) ranpool::read_as(static_cast<char>(data[0]), {data + 1, data + size});
  } catch (const ranpool::InputError&) {
    return 0;
  }
  return 0;
}
