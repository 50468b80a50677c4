#pragma once

#include <stdexcept>

namespace ranpool {

/// The user's input is wrong; the message names the place and the cause. The program exits with 2.
/// Any other exception means that the work could not be carried out, and exits with 3.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A node has stopped since a later process has taken its place. The program exits with 4. The text says how
/// to take that place back.
class ReplacedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace ranpool
