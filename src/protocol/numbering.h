#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"

/// A pool's *first* numbers leave no room between its sites, and ledgers, spools and programs hold them. So
/// the carriers and users that a site gains beyond those get *later* numbers, from a range of the site's own.
/// See journal/growth-of-a-site.md.
namespace ranpool::protocol {

/// The later ranges begin here, and have so many numbers for each site.
inline constexpr CarrierId kLaterCarriers = 1'000'000;
inline constexpr CarrierId kCarriersOfASite = 100;
inline constexpr UserId kLaterUsers = 1'000'000'000;
inline constexpr UserId kUsersOfASite = 100'000;

/// The places that one change gave to one of a site's cells. They follow the last lot's, or the first ones.
struct Lot {
  int cell = 0;
  std::uint32_t end = 0;  ///< how many places the site has with them
  bool operator==(const Lot&) const = default;
};
using Lots = std::vector<Lot>;

/// Counts a site's places from 0, the later after the first.
class SitePlaces {
 public:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  SitePlaces(int site, std::uint32_t first_places, std::uint32_t size)
      : first_(site * first_places),
        later_(kLaterUsers + site * kUsersOfASite),
        first_places_(first_places),
        size_(size) {}

  std::uint32_t size() const { return size_; }
  UserId user(std::size_t place) const {
    return static_cast<UserId>((place < first_places_ ? first_ : later_) + place);
  }
  std::vector<UserId> users() const {
    std::vector<UserId> all(size_);
    for (std::uint32_t place = 0; place < size_; ++place) all[place] = user(place);
    return all;
  }
  /// Or kNone, if the site could never have that user. It may be beyond `size`.
  std::uint32_t of(UserId user) const {
    if (user - first_ < first_places_) return user - first_;
    return user - later_ >= first_places_ && user - later_ < kUsersOfASite ? user - later_ : kNone;
  }
  bool has(UserId user) const { return of(user) < size_; }
  void extend(std::uint32_t size) { size_ = std::max(size_, size); }

 private:
  UserId first_;
  UserId later_;
  std::uint32_t first_places_;
  std::uint32_t size_;
};

/// A view of how one version of a pool numbers its carriers and users. A cell is a carrier's index in its
/// site.
struct Numbering {
  /// Where a later user is that this version does not have. No pool has either.
  static constexpr int kNoSite = 10'000;
  static constexpr int kNoCell = kCarriersOfASite - 1;

  int carriers_per_site = 0;
  int users_per_carrier = 0;
  std::span<const Lots> lots;  ///< by site. It may end early

  std::span<const Lot> lots_of(int site) const {
    return site < std::ssize(lots) ? std::span(lots[site]) : std::span<const Lot>();
  }
  std::uint32_t first_places() const { return carriers_per_site * users_per_carrier; }
  SitePlaces places(int site) const {
    return {site, first_places(), lots_of(site).empty() ? first_places() : lots_of(site).back().end};
  }
  /// With those that the site lacks, or has lost.
  int cells(int site) const {
    int count = carriers_per_site;
    for (const Lot& lot : lots_of(site)) count = std::max(count, lot.cell + 1);
    return count;
  }
  CarrierId carrier(int site, int cell) const {
    return cell < carriers_per_site ? site * carriers_per_site + cell
                                    : kLaterCarriers + site * kCarriersOfASite + cell;
  }
  int site_of_carrier(CarrierId id) const {
    return static_cast<int>(id < kLaterCarriers ? id / carriers_per_site
                                                : (id - kLaterCarriers) / kCarriersOfASite);
  }
  int cell_of(CarrierId id) const {
    return static_cast<int>(id < kLaterCarriers ? id % carriers_per_site : id % kCarriersOfASite);
  }
  int site_of_user(UserId user) const {
    if (user < kLaterUsers) return static_cast<int>(user / first_places());
    const auto site = static_cast<int>((user - kLaterUsers) / kUsersOfASite);
    return site < kNoSite && places(site).has(user) ? site : kNoSite;
  }
  CarrierId carrier_of(UserId user) const {
    if (user < kLaterUsers) return user / users_per_carrier;
    const int site = site_of_user(user);
    return carrier(site, site == kNoSite ? kNoCell : lot_at(site, user % kUsersOfASite).cell);
  }
  /// The run of one cell's places that has this one, which the site must have.
  Lot lot_at(int site, std::uint32_t place) const {
    const auto cell = static_cast<int>(place) / users_per_carrier;
    if (cell < carriers_per_site) return {cell, static_cast<std::uint32_t>((cell + 1) * users_per_carrier)};
    return *std::ranges::upper_bound(lots_of(site), place, {}, &Lot::end);
  }
  /// In the order in which they were given.
  std::vector<UserId> users_of(CarrierId id) const {
    const int site = site_of_carrier(id);
    const SitePlaces all = places(site);
    std::vector<UserId> users;
    for (std::uint32_t place = 0; place < all.size();) {
      const Lot lot = lot_at(site, place);
      for (; lot.cell == cell_of(id) && place < lot.end; ++place) users.push_back(all.user(place));
      place = lot.end;
    }
    return users;
  }
};

}  // namespace ranpool::protocol
