#include "grants.h"

#include <algorithm>

namespace ranpool::connector {

Narrowed::Narrowed(const ocudu::ul_ran_slice_candidate& slice, Pool& pool)
    : ocudu::ul_ran_slice_candidate(slice), pool_(pool), before_(inst->nof_pusch_rbs_allocated(slot_tx)) {
  unsigned prbs = pool.allowance(inst->cell_cfg->cell_index, slot_tx);
  if (prbs >= remaining_rbs()) return;
  // A retransmission keeps its width, and would otherwise wait until OCUDU gives its block up.
  if (prbs > 0 && before_ == 0) {
    for (const ocudu::slice_ue& ue : get_slice_ues()) {
      if (const auto process = ue.get_cc().harqs.find_pending_ul_retx())
        prbs = std::max(prbs, process->get_grant_params().rbs.nof_vrbs());
    }
  }
  max_rbs = std::min(max_rbs, rb_count + prbs);
}

void Narrowed::settle() {
  pool_.spend(inst->cell_cfg->cell_index, slot_tx, inst->nof_pusch_rbs_allocated(slot_tx) - before_);
}

}  // namespace ranpool::connector
