#pragma once

#include <atomic>
#include <vector>

#include "node/envelope.h"

namespace ranpool::rig {

/// Which of the fronthaul's datagrams to keep.
struct CaptureOptions {
  static constexpr std::size_t kMostBytes = 256'000'000;

  Nanos from = 0;
  NodeId site;            ///< nobody means all
  std::size_t bytes = 0;  ///< of the file, up to kMostBytes
  /// Repack samples to 16 bits, for a Wireshark that takes one width for the whole file.
  bool widen = false;
};

/// Datagrams as they enter the switch, in memory until the run is over. Any threads and processes may add to
/// it, with no lock or system call, and one that is killed meanwhile spoils no other's datagram.
class CaptureBuffer {
 public:
  struct Captured {
    Nanos time;
    Bytes datagram;
  };

  static std::size_t memory_for(std::size_t bytes) { return sizeof(Header) + bytes; }
  /// `memory` starts zeroed, which means off, and is aligned to 8 bytes.
  explicit CaptureBuffer(MutableBytes memory);

  /// Before anyone adds.
  void turn_on(const CaptureOptions& options);
  bool is_on() const { return header_->options.bytes != 0; }
  const CaptureOptions& options() const { return header_->options; }

  bool wants(const node::Envelope& envelope, Nanos now) const;
  void add(Bytes datagram, Nanos now);

  /// In order of time, once nobody adds any more.
  std::vector<Captured> datagrams() const;
  bool overflowed() const { return header_->full; }

 private:
  struct Header {
    CaptureOptions options;
    std::atomic<bool> full;
    /// Where to look for the first free record. It may lag.
    std::atomic<std::size_t> hint;
  };
  struct Record {
    std::atomic<std::uint32_t> size;  ///< setting it claims the record
    std::atomic<bool> whole;
    Nanos time;
  };

  static std::size_t footprint(std::size_t size) { return sizeof(Record) + (size + 7) / 8 * 8; }
  Record& record_at(std::size_t offset) const { return *reinterpret_cast<Record*>(&records_[offset]); }

  Header* header_;
  MutableBytes records_;
};

}  // namespace ranpool::rig
