#include "node/nonces.h"

#include "base/wire.h"
#include "node/keys.h"

namespace ranpool::node {
namespace {

std::uint64_t random_salt() {
  const Key random = random_key();
  std::uint64_t salt = 0;
  WireReader(random).get(salt);
  return boot_from(salt);
}

}  // namespace

NonceSource::NonceSource() : NonceSource(random_salt()) {}

Nonce NonceSource::begin_series() {
  const std::uint64_t number = dealt_.fetch_add(1, std::memory_order_relaxed);
  return {.salt = first_salt_ + (number >> 16), .series = static_cast<std::uint16_t>(number)};
}

}  // namespace ranpool::node
