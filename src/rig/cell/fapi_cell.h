#pragma once

#include "daemon/ends/fapi_mac.h"
#include "rig/cell/cell.h"

namespace ranpool::rig {

/// `simulation.mac: fapi`: the cell is a fapi::Site, and the radio unit has the FapiMac that programs of
/// one's own have. That decides every mark, ACK and end. This only looks over its shoulder for what the
/// history needs and FAPI does not tell, such as an attempt's server. It cannot be killed in the middle of a
/// turn.
class FapiCell final : public ru::Mac, private fapi::Site {
 public:
  static std::size_t surviving_bytes(const Scenario& scenario);

  /// The arguments outlive it. `has_served` is as for FapiMac.
  FapiCell(const Scenario& scenario, int site, history::Recorder& history, Cell& cell, MutableBytes surviving,
           bool has_served);

  void on_credit(const fapi::Credit& credit) override { mac_.on_credit(credit); }
  /// For both of its bases.
  std::optional<std::int64_t> buffer_status() const override { return cell_.buffer_status(); }
  std::span<const ru::PlannedBlock> plan(Slot slot) override;
  void on_outcome(const ru::PlannedBlock& block, const ru::Outcome& outcome) override;
  Seq mark(UserId user) const override { return mac_.mark(user); }
  Seq next_seq(UserId user) const override { return mac_.next_seq(user); }
  bool is_acked(UserId user, Seq seq) const override { return mac_.is_acked(user, seq); }
  void on_kept(const phy::Pusch& last, Seq seq) override { mac_.on_kept(last, seq); }
  bool is_idle(UserId user, Seq seq) const override { return mac_.is_idle(user, seq); }
  std::span<const UserId> giving_up() const override { return mac_.giving_up(); }
  Seq given_up_until(UserId user) const override { return mac_.given_up_until(user); }
  bool has_given_up(UserId user, Seq seq) const override { return mac_.has_given_up(user, seq); }
  Seq on_safe(UserId user, Seq safe) override;
  std::span<const UserId> departures() const override { return mac_.departures(); }
  void on_vacancy(UserId user, Seq first, Slot from) override;
  void dismiss_users() override;
  void set_barred(bool barred) override;
  bool has_open_blocks() const override { return mac_.has_open_blocks(); }

 private:
  bool takes_any_order() const override { return true; }
  void credit_indication(Slot /*slot*/, const fapi::Credit& credit) override { cell_.on_credit(credit); }
  std::span<const fapi::PuschPdu> ul_tti_request(Slot slot, fapi::Ues& ues) override;
  void crc_indication(Slot slot, const fapi::PuschPdu& pdu, fapi::TbCrcStatus status) override;
  void error_indication(Slot slot, const fapi::PuschPdu& pdu, std::string_view reason) override;
  void ue_ended(UserId ue, Seq first) override { cell_.on_vacancy(ue, first, slot_); }
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return true; }
  bool has_kept_ues() const override { return has_served_; }
  // The rig's own radio asks the cell.
  void receive(Slot /*slot*/, const fapi::PuschPdu& /*pdu*/, std::span<nr::Iq> /*samples*/) override {}
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }

  const protocol::Settings& settings_;
  Cell& cell_;
  bool has_served_;
  daemon::FapiMac::State state_;
  UndoLog log_;
  node::Counters counters_;  ///< the cell counts the outcomes, and they must not count twice
  daemon::FapiMac mac_;
  fapi::Ues* ues_ = nullptr;
  std::vector<fapi::PuschPdu> request_;
  Slot slot_ = 0;
  bool has_asked_ = false;  ///< for that slot's request
  ru::Outcome outcome_;     ///< of the PDU whose CRC.indication comes next
};

}  // namespace ranpool::rig
