#pragma once

#include <span>

#include "node/disk.h"
#include "protocol/settings.h"
#include "upper/application.h"

/// The cursors that the reference application kept before 0.7.0, in its state and in one file for each size
/// of its pool. They lie in rows, as daemon::DeliveryLog::State says. They are read once, and never written.
namespace ranpool::rig::released {

/// A file of 0.3.0 or earlier does not say how many sites its pool had, so an empty one beside it must.
/// Returns that one if it is yet to be made. The pool is known to have had `least_sites`. It writes
/// nothing, and throws InputError if the file could be of several sizes, or as `add_saved_cursors` would.
std::optional<node::Disk::FileNumber> find_missing_date(const protocol::Settings& settings, int upper,
                                                        int least_sites, node::Disk& disk);
/// Makes that file, before the pool is taken to have had today's size.
void date(const protocol::Settings& settings, int upper, int least_sites, node::Disk& disk);

/// For each place, keeps whichever is further: the rows' own cursors or those on the disk. Throws rather than
/// start from less than was saved.
void add_saved_cursors(const protocol::Settings& settings, int upper, node::Disk& disk, std::span<Seq> rows);

/// The first ledgers of the upper node's sites. There are none if no cursor has ever moved.
std::vector<upper::Entry> ledgers_from(const protocol::Settings& settings, int upper,
                                       std::span<const Seq> rows);

}  // namespace ranpool::rig::released
