#pragma once

#include <set>

#include "protocol/context.h"
#include "upper/application.h"
#include "upper/map_record.h"

namespace ranpool::upper {

/// This life's numbered views of the pool. The next begins with each boot or return of a server that it
/// hears, and with each map that the application has synced. So a later life never knows less of the map than
/// a site does.
class Views {
 public:
  using Number = std::uint32_t;

  /// The arguments outlive it. Throws InputError if the application's record of the map is damaged.
  Views(protocol::Context& context, Application& application);

  void on_server(NodeId server, Boot boot, Nanos now);
  /// Before the site's users become orphans. The record then shows a later life why its cursors have passed
  /// what the site remembers.
  void on_orphaning(int site, Nanos now, bool is_renewal);
  /// Before each Welcome. Returns whether the application has synced that the site may have served.
  bool note_welcome(int site);
  void note_untold_gaps(int site, bool has_any);
  void note_gone_back(int site, bool has_gone_back);
  /// Its time is 0 at first, and rises each time.
  Orphaning orphaning(int site) const {
    return orphanings_.contains(site) ? orphanings_.at(site) : Orphaning{};
  }
  /// Whether the record shows that the site may have sent blocks that the application lacks.
  bool may_have_served(int site) const {
    return orphaning(site).was_welcomed && !members_.of(NodeId::site(site)).is_empty;
  }
  /// The application has all of its blocks, and it can have no more under the present view.
  void on_emptied(NodeId site);
  /// Once a slot.
  void tick();

  /// No site is given a view before the first map is synced.
  bool exist() const { return exist_; }
  /// Whether no earlier life can have given one.
  bool are_the_first() const { return are_the_first_; }
  Number number() const { return number_; }
  const node::Members& members() const { return members_; }
  /// The server's present boot, if it had been heard by that view, and otherwise 0.
  Boot boot_in(Number view, int server) const {
    return noted_[server].view <= view ? noted_[server].boot : 0;
  }
  /// Whether the server has been in every view from that version on.
  bool has(NodeId server, node::MapVersion from) const {
    return server && !members_.of(server).is_idle() && members_.of(server).since <= from;
  }
  /// Whether `on_server` will take the server to have been away.
  bool is_away(int server, Nanos now) const;
  /// Whether it has been silent since that view, for long enough to have been replaced unheard.
  bool was_away_after(Number view, int server) const { return noted_[server].returned > view; }
  /// The last read of the store that `members` is up to date with.
  std::uint64_t read() const { return read_; }
  /// The same, but not of a copy.
  std::uint64_t first_hand_read() const { return first_hand_read_; }

 private:
  struct Noted {
    Boot boot = 0;
    Number view = 0;
    Number returned = 0;
    Nanos heard = 0;
  };

  void keep_members(node::Members& next) const;
  void save_again();

  const protocol::Incarnations& incarnations_;
  node::KnownMap& known_;
  Application& application_;
  std::vector<Noted> noted_;
  Number number_ = 0;
  Orphanings orphanings_;
  node::Members members_;
  node::Members saving_;
  std::vector<std::uint8_t> record_;  ///< the last that was saved, while anything waits for its sync
  bool awaits_map_ = false;
  std::set<int> awaiting_welcome_;  ///< sites
  std::uint64_t changes_ = UINT64_MAX;
  std::uint64_t read_ = 0;
  std::uint64_t first_hand_read_ = 0;
  bool exist_;
  bool are_the_first_;
  bool store_is_behind_ = false;
};

}  // namespace ranpool::upper
