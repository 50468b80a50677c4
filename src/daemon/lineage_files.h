#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <thread>

#include "node/lineages.h"
#include "protocol/settings.h"

namespace ranpool::daemon {

/// DIR/lineage/NODE-HOME-NAME.txt: the node::Lineages of a process's nodes. HOME stands for this host's id
/// and this very folder. So a node that is started from a copy, or on another host that shares the folder,
/// finds none, and is a replacement. NAME stands for the host's name, which counts only where hosts share an
/// id.
class LineageFiles : public std::enable_shared_from_this<LineageFiles> {
 public:
  /// A file that cannot be read, or is of another pool, counts as none. Throws ReplacedError if an upper node
  /// has run from its file under another name since it last had this one, and InputError if it may not note a
  /// new one. It writes nothing.
  LineageFiles(const std::filesystem::path& pool_folder, const protocol::Settings& settings,
               const std::vector<NodeId>& nodes);

  /// Notes an upper node's new host name, which stops the earlier ones. So it comes after all else that can
  /// refuse a start, and before the first turn.
  void take_turns() const;
  /// Throws InputError if an upper node has no lineage, and may not write one.
  void require_savable() const;

  node::Lineages& of(NodeId node);
  /// The files that keep these nodes from taking over, as a shell's words.
  std::string names() const;
  /// Saves each change until the thread is stopped, which waits only briefly for the disk. Until then,
  /// `on_trouble` is told when the disk begins to refuse.
  std::jthread keep_saving(std::function<void(const std::string&)> on_trouble);

 private:
  struct File {
    File(NodeId of, const std::array<int, 3>& peers, const node::Lineages::Record& found)
        : node(of), lineages(peers, found) {}
    NodeId node;
    node::Lineages lineages;
    std::uint64_t saved = 0;
    Life linked = 0;
  };

  std::filesystem::path path_of(NodeId node) const;
  /// Under the name that the host has now.
  std::filesystem::path own_path_of(NodeId node) const;
  void find_files(const std::vector<NodeId>& nodes);
  /// DIR/NODE-HOME-NAME.lineage: a link whose text is only the node's own lineage, for as long as the file
  /// cannot be written. A short link needs no room, where a file or a folder does.
  std::filesystem::path link_of(NodeId node) const;
  /// DIR/lineage/NODE-HOME-NAME.turn: a link whose text is that name's place among those that have shared one
  /// file. There is none until a second name has.
  using Turn = std::pair<std::filesystem::path, Life>;
  /// Those that this start must write. Throws as the constructor does.
  std::vector<Turn> new_turns(NodeId node) const;
  void save_link(File& file) const;
  void save(File& file) const;
  void save_until(const std::stop_token& stop, const std::function<void(const std::string&)>& on_trouble);

  std::filesystem::path folder_;
  std::int64_t epoch_;
  std::uint32_t host_name_;
  std::map<NodeId, std::filesystem::path> found_;  ///< whatever name the host then had
  std::deque<File> files_;
};

}  // namespace ranpool::daemon
