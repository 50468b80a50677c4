#pragma once

#include <optional>
#include <string>

#include "live/socket.h"

namespace ranpool::live {

/// The network card under a process's ports. One thread at a time asks it, off the slot path.
class Card {
 public:
  /// The counts wrap.
  struct Reading {
    bool has_link = false;
    std::uint32_t drops = 0;
    std::uint32_t errors = 0;
  };

  virtual ~Card() = default;
  /// Nothing if the card does not answer. Throws std::system_error if it cannot be asked.
  virtual std::optional<Reading> read() = 0;
  /// Whether it has gone or been reset, so that only new ports can use it or one that takes its place.
  virtual bool is_lost() const { return false; }
  /// One line for the log, which may change.
  virtual std::string describe() const = 0;
};

/// A card that the kernel drives.
class Interface final : public Card {
 public:
  /// The one that has this address, if any.
  static std::optional<Interface> with(Address address);
  static std::optional<Interface> numbered(unsigned index);
  /// The one that packets for this address leave by, which need not have their source address.
  static std::optional<Interface> towards(Address address);

  std::optional<Reading> read() override;
  std::string describe() const override;

  const std::string& name() const { return name_; }
  int mtu() const;
  /// 0 unless it is a VLAN's interface.
  int vlan() const;

 private:
  explicit Interface(std::string name) : name_(std::move(name)) {}

  std::string name_;
};

}  // namespace ranpool::live
