#include "mac.h"

#include <algorithm>
#include <iostream>
#include <utility>

namespace {

constexpr int kUesPerCell = 6;
constexpr int kPrbsPerUe = 8;
constexpr std::array kRedundancyVersions = {0, 2, 3, 1, 0};

du::PuschPdu uplink_shape(bool is_msg3) {
  du::PuschPdu pdu;
  pdu.is_msg3 = is_msg3;
  pdu.rb_size = is_msg3 ? 3 : kPrbsPerUe;
  pdu.tb_size = is_msg3 ? 11 : 496;
  pdu.qam_mod_order = is_msg3 ? 2 : 6;
  pdu.ldpc_base_graph = is_msg3 ? 2 : 1;
  pdu.dmrs_symb_pos = 1 << 2 | 1 << 7 | 1 << 11;
  return pdu;
}

/// None, an ACK that punctures the data, or several ACKs and CSI. So a retransmission's coded length differs.
du::Uci uci_in(du::Slot slot) {
  constexpr std::array<du::Uci, 3> kKinds = {{{}, {1, 48, 96, 0, 0}, {4, 96, 0, 120, 0}}};
  return kKinds[slot % kKinds.size()];
}

bool has_direction(const du::Cell& cell, du::Slot slot, char letter) {
  return cell.tdd_pattern.empty() || cell.tdd_pattern[slot % cell.tdd_pattern.size()] == letter;
}

}  // namespace

std::ostream& Mac::log(const char* event, const du::Pdu& pdu) {
  return log_ << event << ' ' << pdu.handle << ' ' << pdu.cell << ' ' << pdu.slot << ' ' << pdu.rnti << ' ';
}

std::vector<int> Mac::in_turn(const du::Pdu& slot) const {
  std::vector<int> rntis;
  for (const auto& [rnti, ue] : ues_) {
    if (ue.cell == slot.cell) rntis.push_back(rnti);
  }
  const auto count = static_cast<du::Slot>(rntis.size());
  if (count > 0) std::rotate(rntis.begin(), rntis.begin() + slot.slot % count, rntis.end());
  return rntis;
}

// The client is told of neither.
void Mac::come_and_go(int cell) {
  const std::vector<int> present = in_turn({cell});
  for (const int rnti : present) {
    const Ue& ue = ues_.at(rnti);
    const auto is_free = [](const Process& process) { return process.block.empty(); };
    if (ue.blocks_left > 0 || !std::all_of(ue.processes.begin(), ue.processes.end(), is_free)) continue;
    ues_.erase(rnti);
    ++counts_["ues left"];
  }
  if (present.size() == kUesPerCell) return;
  // Every third is too weak for any one transmission of its data to pass.
  const float snr_db = ++arrivals_ % 3 == 0 ? 10 : 24;
  ues_[0x4601 + arrivals_ % 0x8000] = {cell, snr_db, 10 + static_cast<int>(random_() % 40)};
}

Mac::Process* Mac::next_process(Ue& ue) {
  Process* free = nullptr;
  for (int id = ue.has_attached ? kProcesses : 1; id-- > 0;) {
    Process& process = ue.processes[id];
    if (!process.block.empty() && !process.is_on_air) return &process;
    if (process.block.empty() && ue.blocks_left > 0) free = &process;
  }
  return free;
}

void Mac::grant_uplink(du::Client& client, Radio& radio, const du::Pdu& slot, du::Budget& budget) {
  const du::Cell& cell = client.cells()[slot.cell];
  int next_prb = 0;
  for (const int rnti : in_turn(slot)) {
    Ue& ue = ues_.at(rnti);
    Process* process = next_process(ue);
    du::PuschPdu pdu = uplink_shape(!ue.has_attached);
    if (process == nullptr || next_prb + pdu.rb_size > cell.prbs) continue;
    if (budget.is_short && !pdu.is_msg3 &&
        (budget.pdus <= 0 || budget.antenna_prbs < pdu.rb_size * cell.antennas)) {
      ue.is_held_back = true;
      continue;
    }
    --budget.pdus;
    budget.antenna_prbs -= pdu.rb_size * cell.antennas;

    pdu.cell = slot.cell;
    pdu.slot = slot.slot;
    pdu.rnti = rnti;
    pdu.handle = ++handles_;
    pdu.harq_process_id = static_cast<int>(process - ue.processes.data());
    pdu.new_data = process->block.empty();
    pdu.held_back = std::exchange(ue.is_held_back, false);
    pdu.rv_index = kRedundancyVersions[process->transmissions++];
    pdu.rb_start = std::exchange(next_prb, next_prb + pdu.rb_size);
    if (!pdu.is_msg3) pdu.uci = uci_in(pdu.slot);
    if (pdu.new_data) {
      std::generate_n(std::back_inserter(process->block), pdu.tb_size, std::ref(random_));
      --ue.blocks_left;
    }
    process->is_on_air = true;
    log("pusch", pdu) << (pdu.is_msg3 ? "msg3 " : "data ") << process->transmissions << ' ' << ue.snr_db
                      << '\n';
    client.pusch(pdu);
    radio.send(pdu, process->block, ue.snr_db);
  }
}

// Each UE gets the same few blocks again and again, so that a reader of the log can compare their bits.
void Mac::send_downlink(du::Client& client, const du::Pdu& slot) {
  int next_prb = 0;
  for (const int rnti : in_turn(slot)) {
    if (next_prb + kPrbsPerUe > client.cells()[slot.cell].prbs) continue;
    du::PdschPdu pdu;
    pdu.cell = slot.cell;
    pdu.slot = slot.slot;
    pdu.rnti = rnti;
    pdu.handle = ++handles_;
    pdu.tb_size = 101;
    pdu.ldpc_base_graph = 2;
    pdu.start_symbol_index = 1;
    pdu.nr_of_symbols = 13;
    for (int count = 0; count < kPrbsPerUe; ++count) pdu.rb_bitmap.set(next_prb++);
    const std::vector<std::uint8_t> block(pdu.tb_size, random_() % 4);
    log("pdsch", pdu) << int{block[0]} << '\n';
    client.pdsch(pdu, block.data());
  }
}

void Mac::schedule(du::Client& client, Radio& radio, int cell, du::Slot slot, du::Budget& budget) {
  const std::lock_guard lock(mutex_);
  come_and_go(cell);
  if (has_direction(client.cells()[cell], slot, 'D')) send_downlink(client, {cell, slot});
  if (has_direction(client.cells()[cell], slot, 'U')) grant_uplink(client, radio, {cell, slot}, budget);
  log_.flush();
}

void Mac::on_pusch(du::PuschResult result) {
  const std::lock_guard lock(mutex_);
  Ue& ue = ues_.at(result.pdu.rnti);
  Process& process = ue.processes[result.pdu.harq_process_id];
  const bool passed = result.status == du::Status::kOk;
  const std::string status = passed && result.bytes != process.block ? "wrong" : name_of(result.status);
  ++counts_["pusch " + status];
  log("pusch_answer", result.pdu) << status << ' ' << result.sinr_db << ' ' << result.timing_offset_ns << ' '
                                  << result.reason << '\n';
  ue.has_attached |= passed;
  process.is_on_air = false;
  // A block that is given up would be RLC's to send again. The process's next one tells the client.
  if (passed || process.transmissions == kRedundancyVersions.size()) process = {};
}

// A real DU would give the result to a du::Mapper, on a thread that has time for it.
void Mac::on_pdsch(du::PdschResult result) {
  const std::vector<std::uint8_t> bits = du::codeword(result);
  const std::lock_guard lock(mutex_);
  ++counts_[std::string("pdsch ") + name_of(result.status)];
  log("pdsch_answer", result.pdu) << name_of(result.status) << ' '
                                  << std::hash<std::string>()({bits.begin(), bits.end()}) << ' '
                                  << result.reason << '\n';
}

void Mac::on_failure(const std::string& reason) {
  std::cerr << "small_du: " << reason << '\n';
  has_failed_ = true;
}

bool Mac::report(std::ostream& out) {
  const std::lock_guard lock(mutex_);
  for (const auto& [what, count] : counts_) out << what << ": " << count << '\n';
  return counts_.count("pusch ok") > 0 && counts_.count("pusch wrong") == 0 && !has_failed_;
}
