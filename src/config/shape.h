#pragma once

#include "config/deployment.h"

namespace ranpool::config {

inline constexpr std::string_view kWhileStopped =
    "That takes a stop of every node, the new pool.yaml in every folder, and `ranpool pool apply --stopped`";

/// The part of a deployment that changes under load: its nodes, and each site's carriers.
///
/// Nodes with different versions of it work together. So whatever gives a message or a stored block its
/// meaning is chosen once, when a site or a cell first appears, and no number is ever taken away.
struct Shape {
  /// One that has been removed keeps its number and its kind, and has no PRBs.
  struct Cell : protocol::Carrier {
    std::string name = {};  ///< empty if the sheet names no cells
    bool operator==(const Cell&) const = default;
  };
  struct Site {
    std::string name;  ///< empty without a sheet
    int shard = 0;
    int upper = 0;  ///< that it is dealt to
    double weight = 1;
    Nanos fibre = 0;
    std::vector<Cell> cells = {};
    bool operator==(const Site&) const = default;
  };

  int servers = 0;
  int uppers = 0;
  std::vector<Site> sites;
  /// That each site's users are numbered for, whichever cells it has. 0 is as many as the folder has.
  int carriers_per_site = 0;
  bool operator==(const Shape&) const = default;
};

/// A sheet does not tell names apart by their case, and need not have any.
bool are_other_names(const std::string& one, const std::string& other);

Shape shape_of(const Deployment& deployment);
/// Whether they differ in no more than the servers and the placement.
bool have_same_ends(const Shape& one, const Shape& other);

/// What follows `last` if the operator asks for `wanted`, in a pool whose folders have `founding`. Throws
/// InputError with the cause if running nodes cannot serve that.
Shape next_shape(const Shape& last, const Deployment& founding, const Deployment& wanted);
/// The same for folders that have all been given `founding` while no node ran.
Shape refounded_shape(const Shape& last, const Deployment& founding);
/// Throws InputError unless what was stored under `earlier` means the same under `later`. That holds for any
/// two of a pool, unless one was made in ignorance of the other.
void require_descent(const Shape& earlier, const Shape& later);

/// Turns a folder's deployment, or an earlier version, into this one. Throws InputError if it cannot follow
/// that.
void lay_over(Deployment& deployment, Shape shape, std::uint32_t version);

}  // namespace ranpool::config
