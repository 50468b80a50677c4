// This process as a node of a live run, with applications and decoders that misbehave.
#include "api/pool.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "live/system.h"
#include "rig/launch/child.h"
#include "support/memory_application.h"
#include "support/temp_dir.h"

namespace ranpool {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

#ifdef RANPOOL_SANITIZED
constexpr const char* kTimeScale = "time_scale=100";
#else
constexpr const char* kTimeScale = "time_scale=40";
#endif

class PoolTest : public testing::Test {
 protected:
  Pool start(const std::string& node, const std::string& setting = "seed=1") {
    run.emplace(rig::Child::Command{
        {RANPOOL_PROGRAM, "run", "outside", "--quiet", "--out", folder.path(), "--outside", node, "--set",
         "events=[]", "--set", "duration_s=0.08", "--set", kTimeScale, "--set", setting},
        {},
        live::allowed_cpus()});
    return Pool(folder.path(), std::chrono::seconds(60));
  }

  nlohmann::json report() {
    if (run) run->reap(true);
    return nlohmann::json::parse(std::ifstream(folder.path() / "report.json"));
  }

  TempDir folder;
  std::optional<rig::Child> run;
};

class Counting : public fake::MemoryApplication {
 public:
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    EXPECT_EQ(block.seq, cursors.at(block.user)++);
    note(entry, now);
    if (++blocks == 50) stop.request_stop();
  }
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override {
    return sent;
  }
  void downlink_rejected(CarrierId /*carrier*/, Slot /*slot*/, std::string_view reason) override {
    throw std::invalid_argument(std::string(reason));
  }

  std::vector<Seq> cursors = std::vector<Seq>(std::size_t{3} * 64);
  std::vector<upper::DownlinkBlock> sent;
  std::stop_source stop;
  int blocks = 0;
};

TEST_F(PoolTest, AProgramStopsOnRequestOrWithItsErrorAndComesBack) {
  const Pool pool = start("upper-0");
  Counting application;
  ASSERT_EQ(pool.network().users(), std::ssize(application.cursors));
  pool.run_upper(0, application, {.stop = application.stop.get_token()});
  EXPECT_GE(application.blocks, 50);

  application.sent = {{.prbs = 300}};
  EXPECT_THROW(pool.run_upper(0, application), std::invalid_argument);

  application.sent.clear();
  pool.run_upper(0, application);
  const nlohmann::json result = report();
  EXPECT_EQ(result.at("uplink").at("delivered"), application.blocks);
  for (const char* promise : {"one_outcome", "two_copies", "in_order"}) {
    EXPECT_EQ(result.at("promises").at(promise), true) << promise;
  }
}

/// Answers with zeros, the one wrong answer that every CRC accepts, in the calls that `lies` picks.
class Liar final : public nr::CodeBlockDecoder {
 public:
  using Picker = bool (*)(int call, std::size_t transmissions);
  Liar(std::atomic<int>& calls, Picker lies) : calls_(calls), lies_(lies) {}
  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    if (!lies_(++calls_, transmissions.size()))
      return honest_.decode(format, code_block, transmissions, options, block);
    const std::size_t bytes = format.segment_bytes();
    std::ranges::fill(block.subspan(code_block * bytes, bytes), 0);
    return {.passed = true};
  }

 private:
  std::atomic<int>& calls_;
  Picker lies_;
  nr::Decoder honest_;
};

TEST_F(PoolTest, ADecoderThatLiesAtFirstCostsOnlyRetransmissions) {
  std::atomic<int> calls = 0;
  const Liar::Picker lies = [](int call, std::size_t transmissions) {
    return call % 4 == 0 && transmissions <= 2;
  };
  start("server-0").run_server(0, [&] { return std::make_unique<Liar>(calls, lies); });
  EXPECT_GT(calls, 20);
  const nlohmann::json result = report();
  for (const char* promise : {"one_outcome", "two_copies", "in_order"}) {
    EXPECT_EQ(result.at("promises").at(promise), true) << promise;
  }
  EXPECT_EQ(result.at("stuck_users").at("count"), 0);
}

TEST_F(PoolTest, ADecoderThatKeepsLyingDeliversNothingWrong) {
  std::atomic<int> calls = 0;
  const Liar::Picker lies = [](int call, std::size_t /*transmissions*/) { return call % 4 == 0; };
  start("server-0").run_server(0, [&] { return std::make_unique<Liar>(calls, lies); });
  EXPECT_GT(calls, 20);
  const nlohmann::json result = report();
  for (const char* promise : {"one_outcome", "in_order"}) {
    EXPECT_EQ(result.at("promises").at(promise), true) << promise;
  }
  EXPECT_EQ(result.at("violations").at("two_copies").at("count"),
            result.at("stuck_users").at("acked_blocks_waiting"));

  // It spoils every attempt of four code blocks or more, so those can only pass on another server.
  EXPECT_EQ(result.at("promises").at("two_copies"), true);
  EXPECT_EQ(result.at("stuck_users").at("count"), 0);
}

TEST_F(PoolTest, BadArgumentsAreNamed) {
  EXPECT_THAT([&] { Pool(folder.path(), std::chrono::seconds(0)).network(); },
              ThrowsMessage<InputError>(HasSubstr("has no network.yaml")));
  const Pool pool = start("server-0", "decoder.kind=tunable");
  Counting application;
  EXPECT_THAT([&] { pool.run_upper(-1, application); }, ThrowsMessage<InputError>(HasSubstr("no upper--1")));
  EXPECT_THAT([&] { pool.run_server(0, {}); }, ThrowsMessage<InputError>(HasSubstr("decoder.kind: ldpc")));
  EXPECT_THROW(block_bytes(274, 0), InputError);
}

}  // namespace
}  // namespace ranpool
