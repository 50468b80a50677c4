#pragma once

#include <map>
#include <vector>

#include "history/stream.h"
#include "protocol/settings.h"

namespace ranpool::rig {

/// How a life of an upper node found a site's ledger.
struct Resumption {
  /// For each of the site's carriers, how many of the application's calls still stood. Empty if the history
  /// has no such ledger.
  std::vector<std::size_t> calls;
};

/// Follows an upper node's history, and finds for each start the call after which the ledger was as it found
/// it.
class Resumptions {
 public:
  Resumptions(const protocol::Settings& settings, const history::Stream& stream);

  void call(CarrierId carrier, history::LedgerDigest ledger);
  void note(int site, history::LedgerDigest ledger);
  Resumption resume(int site, history::LedgerDigest ledger);

 private:
  struct Moment {
    std::size_t changes = 0;
    std::vector<std::size_t> calls;
  };
  struct Site {
    Moment now;
    std::map<history::LedgerDigest, Moment> found;  ///< by some life. `calls` is empty until it has been so
  };

  int carriers_per_site_;
  std::map<int, Site> sites_;
};

}  // namespace ranpool::rig
