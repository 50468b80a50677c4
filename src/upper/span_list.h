#pragma once

#include <algorithm>
#include <ranges>
#include <span>
#include <vector>

#include "upper/lines.h"

namespace ranpool::upper {

/// One place's spans, by their first numbers. Some overlap, so each also notes how far any up to it reaches,
/// and a search bisects by that.
class SpanList {
 public:
  struct Item {
    Span line;  ///< only the list may change its `first` and `next`
    std::uint32_t key = 0;
    Seq reach = 0;
  };

  std::span<Item> items() { return items_; }
  std::span<const Item> items() const { return items_; }
  Seq reach() const { return items_.empty() ? 0 : items_.back().reach; }

  /// All that touch the numbers from `first` up to `next`, among a few that do not.
  std::span<const Item> near(Seq first, Seq next) const {
    // From the end, where the busy one is: a bisection of all would miss the cache at each step.
    std::size_t back = 1;
    while (back < items_.size() && items_[items_.size() - back - 1].reach >= first) back *= 2;
    const std::span<const Item> tail = items().last(std::min(back, items_.size()));
    const auto begin = std::ranges::lower_bound(tail, first, {}, &Item::reach);
    return {begin, std::ranges::lower_bound(begin, tail.end(), next, {}, first_of)};
  }
  /// Those that begin below that number.
  std::span<const Item> below(Seq seq) const {
    return {items_.begin(), std::ranges::lower_bound(items_, seq, {}, first_of)};
  }

  void insert(const Span& span, std::uint32_t key) {
    mend_reach(items_.insert(std::ranges::upper_bound(items_, span.first, {}, first_of), {span, key}));
  }
  /// With one that begins where it did.
  void replace(const Item& item, const Span& span) {
    at(item)->line = span;
    mend_reach(at(item));
  }
  void erase(const Item& item) { mend_reach(items_.erase(at(item))); }

  /// For many at once, in any order. Only `sort` may follow.
  void append(const Span& span, std::uint32_t key) { items_.push_back({span, key}); }
  void sort() {
    std::ranges::sort(items_, {},
                      [](const Item& item) { return std::pair(item.line.first, item.line.next); });
    items_.shrink_to_fit();
    mend_reach(items_.begin());
  }

 private:
  using Iterator = std::vector<Item>::iterator;

  static Seq first_of(const Item& item) { return item.line.first; }
  Iterator at(const Item& item) { return items_.begin() + (&item - items_.data()); }
  void mend_reach(Iterator from) {
    Seq reach = from == items_.begin() ? 0 : (from - 1)->reach;
    for (; from != items_.end(); ++from) from->reach = reach = std::max(reach, from->line.next);
  }

  std::vector<Item> items_;
};

}  // namespace ranpool::upper
