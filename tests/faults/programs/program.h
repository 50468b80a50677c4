#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <iostream>
#include <map>
#include <sstream>
#include <string>
#include <system_error>
#include <thread>
#include <vector>

#include "api/pool.h"

/// What the site and the application of the fault tests share. harness/records.py reads their records.
namespace ranpool::faults {

inline constexpr int kDownlinkPrbs = 4;
inline constexpr int kDownlinkMcs = 4;

inline int checked(long result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return static_cast<int>(result);
}

inline std::uint64_t digest(Bytes bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

inline std::vector<std::uint8_t> payload_of(std::uint64_t salt, int prbs, int mcs) {
  std::vector<std::uint8_t> bytes(block_bytes(prbs, mcs) - kCheckBytes);
  for (std::uint8_t& byte : bytes) {
    salt = salt * 6364136223846793005U + 1442695040888963407U;
    byte = salt >> 56;
  }
  return bytes;
}

/// A downlink slot's one block follows from its carrier and slot, so the site knows what it should air. Its
/// `seq` is also its payload's salt.
inline fapi::PuschPdu downlink_of(const Network& network, CarrierId carrier, Slot slot) {
  const int users = network.users_per_carrier;
  return {.ue = static_cast<UserId>(carrier * users + slot % users),
          .seq = static_cast<Seq>(slot),
          .rb_size = kDownlinkPrbs,
          .mcs_index = kDownlinkMcs};
}

/// Its knobs are words of the form NAME=VALUE: first the arguments, and then lines on standard input.
class Program {
 public:
  Program(int argc, char** argv) {
    for (const char* word : std::span(argv, argc).subspan(1)) turn(word);
    record_ = checked(open(text("record").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), text("record"));
    checked(fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK), "standard input");
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    std::thread([signals, stop = stop_]() mutable {
      int signal = 0;
      sigwait(&signals, &signal);
      stop.request_stop();
    }).detach();
  }

  const std::string& text(const std::string& knob) const { return knobs_.at(knob); }
  double number(const std::string& knob) const { return std::stod(text(knob)); }
  int whole(const std::string& knob) const { return std::stoi(text(knob)); }
  AttachOptions options() const {
    return {.stop = stop_.get_token(), .keys = text("keys"), .state = text("state")};
  }

  /// For a program that keeps `network` up to date, if it `follows`.
  AttachOptions options(Network& network) const {
    AttachOptions all = options();
    note_cells(network);
    if (whole("follows") == 0) return all;
    all.on_network = [this, &network](const Network& later) {
      network = later;
      note_cells(network);
      note("network");
    };
    return all;
  }

  /// The harness writes each batch at once, so none is read in part.
  void read_knobs() {
    std::array<char, 4096> bytes;
    const ssize_t size = read(STDIN_FILENO, bytes.data(), bytes.size());
    if (size <= 0) return;
    std::istringstream words(std::string(bytes.data(), size));
    for (std::string word; words >> word;) {
      turn(word);
      if (word.starts_with("turn=")) note("turned", 0, 0, whole("turn"));
    }
  }

  /// One write, so that a SIGKILL loses no line. The time is CLOCK_MONOTONIC, which no test steps.
  void note(std::string_view kind, UserId place = 0, Seq seq = 0, std::uint64_t value = 0,
            Slot slot = 0) const {
    const std::string line = fmt::format("{} {} {} {} {} {}\n", kind, place, seq, value, slot,
                                         std::chrono::steady_clock::now().time_since_epoch().count());
    checked(write(record_, line.data(), line.size()), "record");
  }

  /// The same in a call that the knobs can name, to die before it has any effect, or to pause once within it.
  void note_or_fail(std::string_view kind, UserId place, Seq seq, std::uint64_t value, Slot slot) {
    if (text("dies_in") == kind) checked(std::raise(SIGKILL), "raise");
    note(kind, place, seq, value, slot);
    if (text("pauses_in") != kind) return;
    turn("pauses_in=");
    note("paused", place, seq, value, slot);
    checked(std::raise(SIGSTOP), "raise");
  }

 private:
  void note_cells(const Network& network) const {
    for (CarrierId carrier = 0; carrier < network.carriers.size(); ++carrier)
      note("cell", carrier, 0, network.carriers[carrier].prbs);
  }

  void turn(const std::string& word) {
    const std::size_t equals = word.find('=');
    knobs_[word.substr(0, equals)] = word.substr(equals + 1);
  }

  std::map<std::string, std::string> knobs_;
  std::stop_source stop_;
  int record_ = -1;
};

/// A program's `main`, in which `live` is one run call.
inline int run(int argc, char** argv, void (*live)(Program&, const Pool&)) try {
  Program program(argc, argv);
  live(program, Pool(program.text("folder")));
  program.note("returned");
  return 0;
} catch (const std::exception& error) {
  std::cerr << "threw: " << error.what() << '\n';
  if (dynamic_cast<const ReplacedError*>(&error) != nullptr) return 4;
  return dynamic_cast<const InputError*>(&error) != nullptr ? 2 : 1;
}

}  // namespace ranpool::faults
