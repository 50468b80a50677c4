#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/ledger_messages.h"

namespace ranpool::ru {

/// A server that is heard in an earlier life than the roll's is a replaced host. Its successor would pass for
/// the witness of its blocks, so no ACK may rest on it.
class FormerLives {
 public:
  /// `rolled` is what the site's last run had.
  FormerLives(const protocol::Context& context, std::span<const Life> rolled)
      : context_(context), rolled_(rolled.begin(), rolled.end()) {}

  /// Whether the message was good.
  bool on_rolled(Boot upper, const protocol::RolledLives& rolled, Bytes lives);
  bool has_lives_of(Boot upper, const protocol::Roll& roll) const;
  /// By server.
  std::span<const Life> rolled() const { return rolled_; }
  void on_heard(const node::Envelope& server);
  bool is_heard(NodeId server) const;

 private:
  struct Heard {
    Life life = 0;
    Nanos at = kLongAgo;
  };

  const protocol::Context& context_;
  std::vector<Life> rolled_;
  std::vector<Heard> heard_;
  Boot upper_ = 0;
  std::uint32_t number_ = 0;
  std::uint32_t pages_ = 0;  ///< a bit for each that has come of that roll
};

}  // namespace ranpool::ru
