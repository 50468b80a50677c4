#pragma once

#include "node/turns.h"
#include "upper/share.h"

namespace ranpool::upper {

/// The unit of Head::doubted.
inline constexpr Nanos kUnitOfDoubt = millis(100);
/// A doubt pages once it has stood for that long, so that nodes which start together raise none.
inline constexpr Nanos kPageAfter = millis(1000);

/// One site's pages: its shares of their gauges, and the names by which `ranpool pool accept` knows them.
class Pages {
 public:
  explicit Pages(node::Counters& counters)
      : gauges_{{{counters, node::Counter::runs_in_doubt},
                 {counters, node::Counter::missing_blocks},
                 {counters, node::Counter::ledgers_behind}}} {}

  std::int64_t count(node::Page page) const { return gauges_[page].get(); }
  const node::PageNames& names() const { return names_; }
  /// Returns whether the count changed. With 0 the page ends.
  bool set(node::Page page, std::int64_t count, std::uint64_t name = 0) {
    names_[page] = count > 0 ? name : 0;
    return gauges_[page].set(count);
  }
  bool has_any() const { return names_ != node::PageNames{}; }
  /// As node::Turn::unheard.
  const std::set<int>& unheard() const { return unheard_; }
  void set_unheard(std::set<int> servers) { unheard_ = std::move(servers); }
  void end_all() {
    for (const node::Page page : node::kPages) set(page, 0);
  }

 private:
  std::array<Share, node::kPages.size()> gauges_;
  node::PageNames names_ = {};
  std::set<int> unheard_;
};

}  // namespace ranpool::upper
