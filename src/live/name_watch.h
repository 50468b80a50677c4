#pragma once

#include <future>

#include "live/address_book.h"

namespace ranpool::live {

/// Looks up again the names that did not resolve at the start. Nobody waits for a look-up, which may take
/// minutes.
class NameWatch {
 public:
  explicit NameWatch(const AddressBook& book) : missing_(book.unresolved) {}

  /// Call it once a second. Returns the nodes that have been found since the last call.
  std::map<NodeId, Address> look();

 private:
  std::map<NodeId, std::string> missing_;
  std::future<std::map<NodeId, Address>> found_;
};

}  // namespace ranpool::live
