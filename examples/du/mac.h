#pragma once

#include <ostream>

#include "radio.h"

/// A scheduler for UEs that attach with a Msg3, send some blocks with HARQ and UCI, get some, and leave.
class Mac final : public du::Listener {
 public:
  /// `log` gets a line for each PDU and each answer.
  explicit Mac(std::ostream& log) : log_(log) {}

  /// Grants one slot of one cell, from what is left of the budget.
  void schedule(du::Client& client, Radio& radio, int cell, du::Slot slot, du::Budget& budget);
  /// Prints the counts. False if a block was wrong, none passed, or the client failed.
  bool report(std::ostream& out);
  bool has_failed() const { return has_failed_; }

  void on_pusch(du::PuschResult result) override;
  void on_pdsch(du::PdschResult result) override;
  void on_failure(const std::string& reason) override;

 private:
  static constexpr int kProcesses = 16;
  struct Process {
    std::vector<std::uint8_t> block;  ///< which a real DU would not know. Empty while it is free
    std::size_t transmissions = 0;
    bool is_on_air = false;
  };
  struct Ue {
    int cell = 0;
    float snr_db = 0;
    int blocks_left = 0;
    bool has_attached = false;
    bool is_held_back = false;
    std::array<Process, kProcesses> processes{};
  };

  void come_and_go(int cell);
  /// Retransmissions go first. Null if the UE has nothing to send.
  static Process* next_process(Ue& ue);
  /// Those that fit the budget, side by side.
  void grant_uplink(du::Client& client, Radio& radio, const du::Pdu& slot, du::Budget& budget);
  void send_downlink(du::Client& client, const du::Pdu& slot);
  /// The cell's UEs, beginning with another in each slot.
  std::vector<int> in_turn(const du::Pdu& slot) const;
  std::ostream& log(const char* event, const du::Pdu& pdu);

  std::mutex mutex_;
  std::ostream& log_;
  std::mt19937 random_{std::random_device()()};
  std::map<int, Ue> ues_;  ///< by RNTI
  int arrivals_ = 0;
  std::uint64_t handles_ = 0;
  std::map<std::string, int> counts_;
  std::atomic<bool> has_failed_ = false;
};
