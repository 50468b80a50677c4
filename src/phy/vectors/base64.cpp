#include "phy/vectors/base64.h"

#include <openssl/evp.h>

namespace ranpool::phy {

std::string to_base64(Bytes bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), bytes.data(),
                              static_cast<int>(bytes.size())));
  return text;
}

std::optional<std::vector<std::uint8_t>> from_base64(std::string_view text) {
  // OpenSSL takes padding for zeros, wherever it is.
  const std::size_t padding = text.size() - std::min(text.find('='), text.size());
  if (padding > 2 || (padding == 2 && !text.ends_with("=="))) return std::nullopt;
  std::vector<std::uint8_t> bytes(text.size() / 4 * 3 + 3);
  const int size = EVP_DecodeBlock(bytes.data(), reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  if (size < static_cast<int>(padding)) return std::nullopt;
  bytes.resize(size - padding);
  return bytes;
}

}  // namespace ranpool::phy
