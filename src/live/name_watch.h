#pragma once

#include <future>
#include <span>

#include "live/address_book.h"
#include "live/senders.h"

namespace ranpool::live {

/// Looks up the names of a node's peers again, for those that had no address at the start, and those that
/// come back at another. Nobody waits for a look-up, which may take minutes.
///
/// A pool has many names, so they are asked for most often just after a peer has fallen silent or restarted.
/// One that has long been heard in the same life is where it was, whatever its name says.
class NameWatch {
 public:
  /// In looks. Until it is this long, the wait for a name's next look-up is a quarter of the time since the
  /// peer last changed.
  static constexpr int kLongestWait = 30;
  using Resolver = Address (*)(const std::string&);

  NameWatch(const AddressBook& book, NodeId self, Resolver resolver = resolve);

  bool has_names() const { return !peers_.empty(); }
  /// Call it once a second. Returns the nodes that have been found at a new address since the last call.
  std::map<NodeId, Address> look(std::span<const Senders::Heard> heard);
  /// Whether look-ups are under way.
  bool is_busy() const;

 private:
  static constexpr int kSettled = 4 * kLongestWait;

  struct Peer {
    std::string name;
    std::optional<Address> address = {};
    std::pair<Life, Nanos> last_heard = {};
    bool is_heard = false;
    int unchanged = kSettled;  ///< looks since it fell silent or began a life
    int waited = 0;            ///< looks since its name was last asked for

    void note(std::pair<Life, Nanos> heard);
    bool is_due() const;
  };

  std::map<NodeId, Address> take_answers();
  void ask();

  Resolver resolver_;
  std::map<NodeId, Peer> peers_;
  std::future<std::map<NodeId, Address>> answers_;
};

}  // namespace ranpool::live
