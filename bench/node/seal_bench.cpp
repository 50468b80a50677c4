// The keyed check against the other MACs that OpenSSL offers, and what its subkeys cost.
#include <benchmark/benchmark.h>
#include <openssl/evp.h>

#include <vector>

#include "node/gmac.h"
#include "node/seal.h"

namespace ranpool::node {
namespace {

template <typename Mac>
void measure(benchmark::State& state, Mac mac) {
  std::vector<std::uint8_t> data(state.range(0), 0x5A);
  for ([[maybe_unused]] auto _ : state) {
    ++data[0];
    benchmark::DoNotOptimize(mac(Bytes(data)));
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}

void gmac(benchmark::State& state, decltype(&make_gmac) make) {
  const std::unique_ptr<Gmac> mac = make(random_key());
  if (!mac) return state.SkipWithError("not on this processor");
  measure(state, [&](Bytes data) { return mac->tag(data.first<12>(), data); });
}

void gmac_evp(benchmark::State& state) {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), nullptr, random_key().data(), nullptr);
  measure(state, [&](Bytes data) {
    Gmac::Tag tag{};
    int size = 0;
    EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, data.data());
    EVP_EncryptUpdate(context, nullptr, &size, data.data(), static_cast<int>(data.size()));
    EVP_EncryptFinal_ex(context, nullptr, &size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data());
    return tag;
  });
  EVP_CIPHER_CTX_free(context);
}

// Flattered: it leaves out the cipher call that makes each datagram's one-time key.
void poly1305(benchmark::State& state) {
  EVP_MAC* mac = EVP_MAC_fetch(nullptr, "POLY1305", nullptr);
  EVP_MAC_CTX* context = EVP_MAC_CTX_new(mac);
  measure(state, [&](Bytes data) {
    Gmac::Tag tag{};
    std::size_t size = 0;
    EVP_MAC_init(context, data.data(), 32, nullptr);
    EVP_MAC_update(context, data.data(), data.size());
    EVP_MAC_final(context, tag.data(), &size, tag.size());
    return tag;
  });
  EVP_MAC_CTX_free(context);
  EVP_MAC_free(mac);
}

constexpr int kSites = 240;

// Datagrams of 100 bytes from this many sites in turn. A forged one names a salt that nobody has used.
void open(benchmark::State& state, bool forged) {
  const Keyring keys = Keyring::derive(random_key(), kSites);
  Sealer sites(keys);
  std::vector<std::array<std::uint8_t, 100 + kTagBytes>> datagrams(state.range(0));
  for (int site = 0; auto& datagram : datagrams) {
    write_envelope({.from = NodeId::site(site++), .to = NodeId::server(0), .also_to = {}}, datagram);
    sites.seal(datagram);
    if (forged) ++datagram[kNonceOffset];
  }
  Sealer server(keys);
  while (state.KeepRunningBatch(state.range(0))) {
    for (const auto& datagram : datagrams) {
      if (server.open(datagram).has_value() == forged) return state.SkipWithError("wrong verdict");
    }
  }
}

void seal(benchmark::State& state) {
  Sealer server(Keyring::derive(random_key(), kSites));
  std::array<std::uint8_t, 100 + kTagBytes> datagram{};
  write_envelope({.from = NodeId::server(0), .to = NodeId::site(0), .also_to = {}}, datagram);
  for ([[maybe_unused]] auto _ : state) benchmark::DoNotOptimize(server.seal(datagram));
}

void sizes(benchmark::internal::Benchmark* bench) { bench->Arg(100)->Arg(500)->Arg(1500)->Arg(9000); }

BENCHMARK_CAPTURE(gmac, fastest, make_gmac)->Apply(sizes);
BENCHMARK_CAPTURE(gmac, avx2, make_avx2_gmac)->Apply(sizes);
BENCHMARK_CAPTURE(gmac, openssl, make_openssl_gmac)->Apply(sizes);
BENCHMARK(gmac_evp)->Apply(sizes);
BENCHMARK(poly1305)->Apply(sizes);
BENCHMARK_CAPTURE(open, genuine, false)->Arg(1)->Arg(30)->Arg(kSites);
BENCHMARK_CAPTURE(open, forged, true)->Arg(30);
BENCHMARK(seal);

}  // namespace
}  // namespace ranpool::node
