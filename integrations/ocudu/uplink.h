#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <utility>

#include <ocudu/support/memory_pool/bounded_object_pool.h>

#include "pdus.h"
#include "reported_sinr.h"
#include "slot_clock.h"
#include "tally.h"
#include "uci_receiver.h"

namespace ranpool::connector {

using UciReceivers = ocudu::bounded_unique_object_pool<UciReceiver>;

/// One cell's PUSCHs. Each is granted, then received, and at any time after its grant answered by the pool.
/// OCUDU hears of it when the last two have both happened. Any thread may make any call.
class Uplink {
 public:
  using Ue = ocudu::pusch_processor::ue_specific_parameters;

  Uplink(du::Client& client, int cell, const SlotClock& clock, UciReceivers& uci_receivers);

  void grant(const Allocation& allocation, const Grant& grant, int tb_size);
  /// OCUDU keeps `notifier` and `ue` until it has heard the result.
  void receive(ocudu::pusch_processor_result_notifier& notifier, const ocudu::resource_grid_reader& grid,
               const Allocation& allocation, Ue& ue);
  void answer(du::PuschResult result);
  /// Waits until OCUDU has heard of all that it handed in. What it hands in later fails at once.
  void stop();

  const Tally& tally() const { return tally_; }

 private:
  using Key = std::pair<du::Slot, int>;  ///< the slot and the RNTI
  struct Transmission {
    const char* lacking = nullptr;
    ocudu::pusch_processor_result_notifier* notifier = nullptr;
    Ue* ue = nullptr;
    std::optional<du::PuschResult> result;
  };

  void send_samples(const ocudu::resource_grid_reader& grid, const Allocation& allocation,
                    const du::PuschPdu& pdu);
  static void report(ocudu::pusch_processor_result_notifier& notifier, Ue& ue, const du::PuschResult& result);

  du::Client& client_;
  const int cell_;
  const SlotClock& clock_;
  UciReceivers& uci_receivers_;
  Tally tally_{"PUSCH"};

  std::mutex mutex_;
  std::condition_variable reported_;
  std::map<Key, Transmission> open_;
  UnservedBlocks unserved_;
  std::unordered_map<int, du::Slot> last_pass_;  ///< by RNTI
  int awaited_ = 0;                              ///< received, and not yet reported
  bool is_stopped_ = false;
};

}  // namespace ranpool::connector
