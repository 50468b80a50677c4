#include "daemon/joined.h"

#include <fmt/core.h>

#include "base/error.h"
#include "config/reading.h"
#include "history/file.h"
#include "membership/map_store.h"

namespace ranpool::daemon {

namespace fs = std::filesystem;

void add_joined(live::AddressBook& book, const fs::path& folder, const protocol::Settings& settings,
                NodeId self) {
  if (book.spares.empty()) return;
  const auto add = [&](const membership::Roster& roster) {
    for (const NodeId spare : book.spares) {
      if (roster.addresses().contains(spare)) book.nodes[spare] = roster.addresses().at(spare);
    }
  };
  if (fs::exists(folder / kJoinedFile))
    add({settings, config::read_file(folder / kJoinedFile, "saved pool map")});
  if (book.nodes.contains(self)) return;
  const auto store = membership::open_store(folder);
  add(roster_of(*store, store->read({}), settings));
  if (book.nodes.contains(self)) return;
  throw InputError(
      fmt::format("{0} is a spare: first give it an address, with `ranpool pool add {1} {0}=HOST:PORT`",
                  self.name(), folder.string()));
}

std::vector<NodeId> never_joined(const live::AddressBook& book) {
  std::vector<NodeId> spares = book.spares;
  std::erase_if(spares, [&](NodeId spare) { return book.nodes.contains(spare); });
  return spares;
}

void save_joined(const fs::path& folder, NodeId self, const membership::Roster& roster) {
  const fs::path draft = folder / fmt::format("{}.{}", kJoinedFile, self.name());
  const std::string text = roster.json();
  const history::File file(draft, history::File::Mode::kReplace);
  file.write(0, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  file.sync();
  fs::rename(draft, folder / kJoinedFile);
}

}  // namespace ranpool::daemon
