#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "live/socket.h"

namespace ranpool::ops {

/// Serves a few pages of text over HTTP. No client holds its one thread, so idle or slow ones delay neither
/// the others nor its end.
class PageServer {
 public:
  struct Reply {
    std::string text;
    bool is_ok = true;  ///< otherwise its status is 503
  };
  struct Page {
    std::string path;
    std::string content_type;
    std::function<Reply(std::string_view query)> write;
  };

  /// Port 0 takes a free one. Its thread takes the CPUs and the priority of the calling one. Throws
  /// std::runtime_error.
  PageServer(live::Address address, std::vector<Page> pages);
  ~PageServer();

  std::uint16_t port() const;

 private:
  class Listener;

  std::unique_ptr<Listener> listener_;
};

}  // namespace ranpool::ops
