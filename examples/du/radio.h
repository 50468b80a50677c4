#pragma once

#include <ranpool/api/du.h>

#include <atomic>
#include <map>
#include <mutex>
#include <random>
#include <thread>

namespace du = ranpool::du;

/// Stands in for the UEs' transmitters, the air and the receiver. On a thread of its own it hands each symbol
/// to the client once that has ended, as a real radio would.
class Radio {
 public:
  explicit Radio(du::Client& client) : client_(client), thread_([this] { run(); }) {}
  Radio(const Radio&) = delete;
  Radio& operator=(const Radio&) = delete;
  ~Radio();

  /// A UE has heard its grant, and will send this block.
  void send(const du::PuschPdu& pdu, const std::vector<std::uint8_t>& block, float snr_db);

 private:
  struct Signal {
    du::PuschPdu pdu;
    std::vector<du::Iq> samples;  ///< by antenna, symbol and subcarrier
    int next_symbol = 0;
  };

  void run();
  void await_next_symbol(Signal signal);

  du::Client& client_;
  std::mt19937 random_{std::random_device()()};
  std::mutex mutex_;
  std::multimap<du::Time, Signal> on_air_;  ///< by when the next symbol ends
  std::atomic<bool> stop_ = false;
  std::thread thread_;
};
