#include "live/name_watch.h"

#include <thread>

#include "base/error.h"

namespace ranpool::live {
namespace {

std::map<NodeId, Address> resolve_some(const std::map<NodeId, std::string>& names) {
  std::map<NodeId, Address> found;
  for (const auto& [node, name] : names) {
    try {
      found[node] = resolve(name);
    } catch (const InputError&) {
      // It was logged at the start.
    }
  }
  return found;
}

}  // namespace

std::map<NodeId, Address> NameWatch::look() {
  std::map<NodeId, Address> found;
  if (found_.valid()) {
    if (found_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return found;
    found = found_.get();
    for (const auto& [node, address] : found) missing_.erase(node);
  } else if (!missing_.empty()) {
    std::packaged_task<std::map<NodeId, Address>()> task([names = missing_] { return resolve_some(names); });
    found_ = task.get_future();
    std::thread(std::move(task)).detach();
  }
  return found;
}

}  // namespace ranpool::live
