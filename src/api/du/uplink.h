#pragma once

#include <tuple>

#include "api/du/open_pdus.h"
#include "api/du/sample_buffer.h"
#include "ru/fapi.h"
#include "upper/application.h"

namespace ranpool::du {

/// A DU's PUSCHs, on their way out through the site and back through the upper node. The calls take turns.
///
/// A HARQ process borrows one of the pool's places for as long as it has a block. So no block waits for
/// another, and a UE that has none costs nothing.
class Uplink {
 public:
  struct Transmission : OpenPdu<PuschResult> {
    Transmission(const Layout& layout, const PuschPdu& pdu);

    SampleBuffer samples;
    bool is_late = false;  ///< half of the time to its deadline had gone, and the site still lacked samples
  };
  struct Answer {
    PuschResult result;
    std::shared_ptr<const SampleBuffer> samples;
  };

  explicit Uplink(const Layout& layout);

  void add(const std::shared_ptr<Transmission>& sent, Nanos now);
  /// Null unless it is open.
  std::shared_ptr<Transmission> find(const Pdu& pdu) const;
  /// Null unless it is the place's latest.
  std::shared_ptr<Transmission> find(Slot tick, UserId place);
  /// These two are as OpenPdus's.
  Nanos next_answer() const { return open_.next_answer(); }
  void take(Nanos now, std::vector<Answer>& answers) {
    open_.take(now, [&](const auto& sent) {
      answers.push_back({std::move(sent->result), {sent, &sent->samples}});
    });
  }
  /// The DU will send nothing again, so no stop need wait for it.
  void end_harq() { lifetime_ = kLongAgo; }

  /// These are as fapi::Site's calls, and upper::Application::deliver.
  std::span<const fapi::PuschPdu> plan(Slot tick, fapi::Ues& ues);
  void on_crc(Slot tick, UserId place, fapi::TbCrcStatus status);
  void on_error(Slot tick, const fapi::PuschPdu& pdu, std::string_view reason);
  void on_ended(UserId place);
  void on_block(const upper::Block& delivered);

 private:
  static constexpr int kMostFailures = 63;

  /// Cell, RNTI and HARQ process.
  using Process = std::tuple<int, int, int>;
  struct Block {
    std::optional<Process> process;  ///< none once that has started another
    Seq seq = 0;
    nr::PuschPdu first;
    Slot tick = 0;  ///< of its latest transmission
    std::weak_ptr<Transmission> latest = {};
    bool is_planned = false;  ///< the site owes a CRC.indication
    int failures = 0;
    bool has_passed = false;
    bool was_resent = false;  ///< since it passed
    /// They came too late for their own transmission, and answer the next.
    std::vector<std::uint8_t> bytes = {};
  };

  static Process process_of(const PuschPdu& pdu) { return {pdu.cell, pdu.rnti, pdu.harq_process_id}; }
  /// Parts each process that has had new data by then from its last block, even if that PDU is never planned.
  void follow_new_data(Slot until);
  void schedule(Slot tick, const std::shared_ptr<Transmission>& sent);
  std::optional<UserId> find_room(int cell);
  static bool is_busy(const Block& block);
  /// Answers its latest transmission if that is open and the bytes are here.
  void hand_over(UserId place);
  void forget(UserId place);
  void give_up(UserId place);

  const Layout& layout_;
  Nanos lifetime_;  ///< of a block, from its last transmission
  OpenPdus<Transmission> open_;
  Slot planned_ = slot_at(kLongAgo);
  Slot swept_ = 0;
  std::map<UserId, Block> blocks_;  ///< by place
  std::map<Process, UserId> places_;
  std::multimap<Slot, Process> new_data_;
  std::vector<int> last_taken_;  ///< by cell. Places go round, so that each has time to pass its last gap
  /// By count of failures: whether the DU sent the last such block again, or gave it up.
  std::bitset<kMostFailures + 1> resends_after_;
  std::vector<fapi::PuschPdu> request_;
  fapi::Ues* ues_ = nullptr;
};

}  // namespace ranpool::du
