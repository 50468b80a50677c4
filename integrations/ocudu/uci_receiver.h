#pragma once

#include <memory>
#include <vector>

#include <ocudu/phy/upper/channel_processors/pusch/factories.h>
#include <ocudu/phy/upper/channel_processors/pusch/pusch_decoder_buffer.h>
#include <ocudu/phy/upper/channel_processors/pusch/pusch_processor_result_notifier.h>
#include <ocudu/phy/upper/equalization/dynamic_ch_est_list.h>
#include <ocudu/phy/upper/upper_phy_factories.h>
#include <ocudu/support/executors/inline_task_executor.h>

#include "pdus.h"

namespace ranpool::connector {

/// Decodes the control information in a PUSCH at the DU, so that it does not depend on the pool. It is made
/// of OCUDU's parts, and equalises only the symbols that carry UCI, which is usually one or two. An instance
/// serves one thread at a time.
class UciReceiver final : private ocudu::dmrs_pusch_estimator_notifier {
 public:
  explicit UciReceiver(const ocudu::upper_phy_factory_configuration& config);

  /// `pdu` is the translation of `allocation` and `grant`.
  ocudu::pusch_processor_result_control receive(const ocudu::resource_grid_reader& grid,
                                                const Allocation& allocation, const Grant& grant,
                                                const du::PuschPdu& pdu);

 private:
  using Llr = ocudu::log_likelihood_ratio;

  /// Collects one of the demultiplexer's outputs, or with `is_wanted` false drops it.
  struct SoftBits final : ocudu::pusch_decoder_buffer {
    ocudu::span<Llr> get_next_block_view(unsigned size) override;
    void on_new_softbits(ocudu::span<const Llr> more) override;
    void on_end_softbits() override {}

    bool is_wanted = true;
    std::vector<Llr> bits;
    std::vector<Llr> view;
  };

  void estimate(const ocudu::resource_grid_reader& grid, const Allocation& allocation,
                const du::PuschPdu& pdu);
  void on_estimation_complete(const ocudu::dmrs_pusch_estimator_results& results) override {
    channel_ = &results;
  }
  /// Fills `llrs_` with the scrambled soft bits of a symbol that has no pilots.
  void demodulate(const ocudu::resource_grid_reader& grid, const Allocation& allocation, const Grant& grant,
                  const du::PuschPdu& pdu, int symbol);
  ocudu::pusch_uci_field decode(const SoftBits& field, unsigned length, ocudu::modulation_scheme modulation);

  ocudu::inline_task_executor this_thread_;
  std::unique_ptr<ocudu::dmrs_pusch_estimator> estimator_;
  std::unique_ptr<ocudu::channel_equalizer> equalizer_;
  std::unique_ptr<ocudu::transform_precoder> transform_;
  std::unique_ptr<ocudu::demodulation_mapper> demapper_;
  std::unique_ptr<ocudu::pseudo_random_generator> scrambler_;
  std::unique_ptr<ocudu::ulsch_demultiplex> demultiplexer_;
  std::unique_ptr<ocudu::uci_decoder> decoder_;

  const ocudu::dmrs_pusch_estimator_results* channel_ = nullptr;
  ocudu::dynamic_ch_est_list gains_;
  std::vector<ocudu::cf_t> points_;
  std::vector<float> variances_;
  std::vector<Llr> llrs_;
  ocudu::dynamic_bit_buffer sequence_;
  SoftBits data_;
  SoftBits ack_;
  SoftBits csi_;
};

}  // namespace ranpool::connector
