#pragma once

#include <string>
#include <string_view>
#include <vector>

/// Which build of the vector kernels runs. By default it is the best that this processor has.
namespace ranpool::nr {

/// Those that run here, best first. On x86: avx512-vbmi, avx512, avx2 and portable.
std::vector<std::string> vector_targets();

/// The one in use.
std::string vector_target();

/// For the whole process, and not while a kernel runs. "auto" restores the default. Throws InputError for a
/// target that does not run here.
void use_vector_target(std::string_view name);

}  // namespace ranpool::nr
