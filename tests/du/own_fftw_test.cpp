#include <fftw3.h>

#include "du/staged_du.h"

namespace ranpool::du {
namespace {

/// Each plan leaves a trace in it.
std::string planners_memory() {
  std::string text;
  fftwf_export_wisdom([](char next, void* to) { *static_cast<std::string*>(to) += next; }, &text);
  return text;
}

// H8400
TEST(ProgramsFftw, IsLeftAloneByASiteThatCombinesAndByTransformPrecoding) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.phy = {.antennas = 2, .combine_at_radio = true};
  StagedDu du(deployment);
  PuschPdu pdu = du.grant();
  pdu.transform_precoding = true;
  EXPECT_EQ(du.try_once(pdu), Status::kOk);
  const std::string used = planners_memory();
  fftwf_forget_wisdom();
  EXPECT_EQ(used, planners_memory());
}

}  // namespace
}  // namespace ranpool::du
