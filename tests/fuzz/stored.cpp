#include <cstdlib>
#include <fstream>

#include "base/error.h"
#include "daemon/folder_id.h"
#include "daemon/joined.h"
#include "daemon/spool_places.h"
#include "history/stream.h"
#include "membership/map_store.h"
#include "spool/format.h"
#include "upper/lines.h"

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
    const std::string saved = pool_map_of(*store, store->read({}), settings_).json();
    if (membership::PoolMap(settings_, saved).json() != saved) std::abort();
  }
  void joined(const std::string& text) const {
    put(daemon::kJoinedFile, text);
    live::AddressBook book;
    book.spares = {kServer};
    daemon::add_joined(book, path_, settings_, kServer, [](live::Address /*address*/) { return true; });
  }
  void turns(const std::string& text) const {
    const membership::TurnBook book(settings_, text);
    if (membership::TurnBook(settings_, book.json(settings_)) != book) std::abort();
  }
  void folder_id(const std::string& text) const {
    put(daemon::folder_id_file({}, kServer), text);
    if (const node::FolderId id = daemon::keep_folder_id(path_, kServer);
        id != daemon::keep_folder_id(path_, kServer))
      std::abort();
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
  config::Deployment deployment_;
  protocol::Settings& settings_ = deployment_.settings;
};

void entry(Bytes value) {
  upper::Entry entry;
  copy_bytes(value.first(std::min(value.size(), entry.value.size())), entry.value.data());
  if (!entry.is_empty()) upper::line_of(0, entry);
}

void read_as(char kind, const std::string& text) {
  static const Folder folder;
  if (kind == 'm') folder.map(text);
  if (kind == 'j') folder.joined(text);
  if (kind == 't') folder.turns(text);
  if (kind == 'i') folder.folder_id(text);
  if (kind == 's') folder.spool_places(text);
  if (kind == 'e') entry(bytes_of(text));
  if (kind == 'b') spool::Format({1, kServer, 4}).read(bytes_of(text), [](const auto&... /*record*/) {});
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
