#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "membership/turn_book.h"

/// `ranpool pool adopt` and `accept`: the operator's word on what the map's store shows of a site.
namespace ranpool::cli {

/// Of `site-N` and `upper-N`. All of them if none is named. Throws InputError.
std::set<int> sites_named(const std::vector<std::string>& names, const protocol::Settings& settings,
                          const membership::TurnBook& book);

/// No node can tell storage that is gone from a bare mount point, so the operator says `may_be_empty`.
void adopt_ledgers(const std::filesystem::path& folder, const std::vector<std::string>& names,
                   bool may_be_empty);
/// No node can tell servers that are off from ones that serve on beyond a cut, so the operator says
/// `are_powered_off`.
void accept_pages(const std::filesystem::path& folder, const std::vector<std::string>& names,
                  bool are_powered_off);
/// The pages and refusals that stand, and the words that no node has read yet.
void print_words(const membership::TurnBook& book, int sites);

}  // namespace ranpool::cli
