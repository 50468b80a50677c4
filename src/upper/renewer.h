#pragma once

#include <vector>

#include "upper/seat.h"

namespace ranpool::upper {

/// Renews the servers' leases for the sites that this node serves, while it hears most servers or reads the
/// store. A node that has been replaced beyond a cut does neither, unless most servers are there with it. See
/// journal/leases.md.
class Renewer {
 public:
  /// The arguments outlive it.
  Renewer(protocol::Context& context, const Boots& boots, ServerLinks& servers, const Seats& seats)
      : context_(context), boots_(boots), links_(servers), seats_(seats) {
    grow();
  }
  void grow() { servers_.resize(context_.settings.servers); }

  void on_heard(const node::Datagram& from_server);
  /// Once a slot, after the seats have followed the store.
  void tick();

 private:
  /// Times are on the steady clock, so that what this node knew before a pause renews nothing.
  struct Server {
    Nanos heard = kLongAgo;
    BootTag boot = 0;
    Slot due = 0;  ///< in slots since the first tick
    Slot gap = 0;
    void hurry() { due = gap = 0; }
  };

  bool hears_most(Nanos now) const;
  void read_store(Nanos now);
  /// Those whose leases it may renew now.
  void list_sites(Nanos now);

  protocol::Context& context_;
  const Boots& boots_;
  ServerLinks& links_;
  const Seats& seats_;
  std::vector<Server> servers_;
  std::vector<std::uint16_t> sites_;
  std::vector<std::uint16_t> last_sites_;
  std::uint64_t awaited_read_ = 0;  ///< as Turns::answered, and 0 for none
  std::uint64_t answered_ = 0;
  Nanos started_ = kNever;
  Nanos asked_ = kLongAgo;
  Nanos read_ = kLongAgo;                 ///< when the last read that was answered had been asked for
  std::map<int, node::Term> read_terms_;  ///< by site, as of that read
};

}  // namespace ranpool::upper
