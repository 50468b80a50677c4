#include "nr/simd/vector_target.h"

#include <fmt/format.h>
#include <hwy/targets.h>

#include "base/error.h"

namespace ranpool::nr {
namespace {

std::string name_of(std::int64_t target) {
  if (target == HWY_AVX3_DL) return "avx512-vbmi";
  if (target == HWY_AVX3) return "avx512";
  if (target == HWY_AVX2) return "avx2";
  if (target == HWY_EMU128) return "portable";
  return hwy::TargetName(target);
}

/// Asked before the first restriction, after which Highway reports only what is allowed.
const std::vector<std::int64_t>& available() {
  static const std::vector<std::int64_t> kTargets = hwy::SupportedAndGeneratedTargets();
  return kTargets;
}

}  // namespace

std::vector<std::string> vector_targets() {
  std::vector<std::string> names;
  for (const std::int64_t target : available()) names.push_back(name_of(target));
  return names;
}

std::string vector_target() { return name_of(hwy::SupportedAndGeneratedTargets().front()); }

void use_vector_target(std::string_view name) {
  for (const std::int64_t target : available()) {
    if (name == "auto" || name == name_of(target)) {
      // Better targets have lower bits.
      hwy::DisableTargets(target - 1);
      return;
    }
  }
  throw InputError(fmt::format("no vector target '{}' on this processor; it has {}", name,
                               fmt::join(vector_targets(), ", ")));
}

}  // namespace ranpool::nr
