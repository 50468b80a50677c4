#pragma once

#include "protocol/ledger_messages.h"
#include "protocol/outbox.h"
#include "protocol/tenure_messages.h"

namespace ranpool::protocol {

/// Messages between a site and its upper node, in datagrams that each begin with the RunContext.
class RunOutbox {
 public:
  RunOutbox(Context& context, NodeId to) : outbox_(context, to) {}

  NodeId to() const { return outbox_.to(); }
  RunId run() const { return run_; }
  /// Sends what is waiting first.
  void set_run(RunId run) {
    flush();
    run_ = run;
  }
  /// The same, for a site.
  void readdress(NodeId to) { outbox_.readdress(to); }
  /// For an upper node. One of any term but 0 comes before the RunContext.
  void set_tenure(const Tenure& tenure) { tenure_ = tenure; }
  const Tenure& tenure() const { return tenure_; }

  template <typename Entry>
  void add(const Entry& entry) {
    make_room(wire_size<Entry>());
    outbox_.add(entry);
  }
  template <typename Entry>
  void add_with(const Entry& entry, Bytes bytes) {
    make_room(wire_size<Entry>() + bytes.size());
    outbox_.add_with(entry, bytes);
  }
  bool empty() const { return outbox_.empty(); }
  void flush() { outbox_.flush(); }

 private:
  void make_room(std::size_t bytes) {
    if (!outbox_.fits(bytes)) flush();
    if (!empty()) return;
    if (tenure_.term != 0) outbox_.add(tenure_);
    outbox_.add(RunContext{run_});
  }

  Outbox outbox_;
  RunId run_ = 0;
  Tenure tenure_;
};

}  // namespace ranpool::protocol
