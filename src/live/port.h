#pragma once

#include <memory>
#include <span>

#include "base/arena.h"
#include "live/clock.h"
#include "node/envelope.h"

namespace ranpool::live {

/// A whole datagram as it came, with its envelope and tag. Nothing about it is verified.
struct Received {
  Bytes datagram;
  WallNanos arrived = 0;
  /// If there is one, a copy of it keeps `datagram` valid. Copies are made and dropped by whoever has the
  /// port, and do not outlive it.
  const Buffer* memory = nullptr;
};

/// A further way into a port's queue, for threads that do not have the port.
class PortReader {
 public:
  virtual ~PortReader() = default;

  /// As the port's own, but pieces are not joined. One thread may call these while others have the port and
  /// its other readers.
  virtual std::span<const Received> receive() = 0;
  virtual bool has_more() const = 0;

  // For the thread that has the port.
  /// Otherwise Received::memory of the burst is not to be kept.
  virtual bool lends() const { return true; }
  /// The datagram that a piece of the burst completes, if any. It counts as a call of Port::receive.
  virtual std::span<const Received> join(const Received& piece) = 0;
  /// Ends the burst. It comes between any two calls of `receive`.
  virtual void restock() = 0;
};

/// One socket or NIC queue: a shard's way to the network, or that of a process with one thread. One thread at
/// a time has it. No call blocks but `wait`, and none allocates.
///
/// The envelope is the address: a datagram reaches port `shard` of `to` and of `also_to`, or the only port of
/// a process that has one. One that is longer than the MTU is split and joined below this interface.
class Port {
 public:
  virtual ~Port() = default;

  /// A burst, which is valid until the next call.
  virtual std::span<const Received> receive() = 0;
  /// Whether the last burst left packets waiting.
  virtual bool has_more() const = 0;
  /// Otherwise `arrived` is only when a packet was polled.
  virtual bool dates_arrivals() const { return true; }
  /// Null if it can have none. This call allocates, and the port outlives the reader.
  virtual std::unique_ptr<PortReader> make_reader() { return nullptr; }

  /// `datagram` is sealed, has this envelope, and stays as it is until `flush`. Those for one shard of one
  /// receiver leave in the order given. What the network refuses is counted and lost.
  virtual void send(const node::Envelope& envelope, Bytes datagram) = 0;
  virtual void flush() = 0;

  /// For a thread that does not poll. Returns soon after a packet comes, and after `limit` at the latest.
  virtual void wait(WallNanos limit) = 0;
  /// Forgets what has arrived so far.
  virtual void discard() = 0;
};

}  // namespace ranpool::live
