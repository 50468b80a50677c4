#include <gmock/gmock.h>
#include <sys/wait.h>

#include "rig/capture/tshark.h"

namespace ranpool::rig {
namespace {

using testing::HasSubstr;

class PcapOption : public testing::Test {
 protected:
  /// Returns the exit status.
  int play(const std::string& command, const std::string& options) {
    const std::filesystem::path scenario =
        dir.write("in.yaml", "{duration_s: 0.02, sites: 3, pool: {servers: 3, cores_per_server: 2}}");
    const std::string line = "'" RANPOOL_PROGRAM "' " + command + " '" + scenario.string() +
                             "' --force --out '" + out.string() + "' " + options + " >'" +
                             (dir.path() / "said").string() + "' 2>&1";
    const int status = std::system(line.c_str());
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }
  static std::string contents(const std::filesystem::path& file) {
    std::ostringstream text;
    text << std::ifstream(file).rdbuf();
    return text.str();
  }
  std::string said() const { return contents(dir.path() / "said"); }

  TempDir dir;
  const std::filesystem::path out = dir.path() / "out";
  const Tshark tshark{out, kWiresharkOptions + std::string(" -o oran_fh_cus.oran.show_iq_samples:FALSE")};
};

TEST_F(PcapOption, ASimulatedRunIsCapturedWithoutChangingIt) {
  ASSERT_EQ(play("simulate", "--pcap"), 0) << said();
  EXPECT_THAT(said(), HasSubstr(kWiresharkOptions));
  tshark.expect_grants_samples_bits_and_nothing_malformed();
  const std::string report = contents(out / "report.json");
  ASSERT_EQ(play("simulate", ""), 0);
  EXPECT_EQ(contents(out / "report.json"), report);
  EXPECT_FALSE(std::filesystem::exists(out / kPcapFile));
}

TEST_F(PcapOption, EachSendersSequenceNumbersRunOnThroughACrash) {
  ASSERT_EQ(play("simulate", "--pcap --set 'events=[{at_s: 0.0052, do: kill, node: server-0}]'"), 0)
      << said();
  std::map<Row, int> last;
  for (Row row : tshark.rows("oran_fh_cus && eth.src[3] == 0",
                             {"eth.src", "eth.dst", "ecpri.type", "oran_fh_cus.data_direction",
                              "oran_fh_cus.cc_id", "oran_fh_cus.sequence_id"})) {
    const int sequence = std::stoi(row.back());
    row.pop_back();
    int& before = last.try_emplace(row, sequence - 1).first->second;
    ASSERT_EQ(sequence, (before + 1) % 256) << boost::join(row, " ");
    before = sequence;
  }
  // The grants of each of 12 carriers, and more from the server that took over.
  EXPECT_GT(last.size(), 12);
}

TEST_F(PcapOption, EqualisedLayersAreNotTakenForSamples) {
  ASSERT_EQ(play("simulate", "--pcap --set radio.combining=radio --set carrier.antennas=2"), 0) << said();
  EXPECT_EQ(tshark.rows("ecpri.type == 0").size(), 0);
  EXPECT_GT(tshark.rows("ecpri.type == 164").size(), 0);
  EXPECT_GT(tshark.rows("ecpri.type == 2").size(), 0);
}

TEST_F(PcapOption, ALiveRunIsCapturedAtTheSwitch) {
  // Whether a busy machine kept its slots on time is not the question here.
  ASSERT_THAT(play("run", "--pcap --set time_scale=100"), testing::AnyOf(0, 1)) << said();
  tshark.expect_grants_samples_bits_and_nothing_malformed();
}

TEST_F(PcapOption, KeepsToItsSiteStartAndSize) {
  ASSERT_EQ(
      play("simulate", "--pcap --pcap-site 2 --pcap-from 0.01 --pcap-mb 1 --set traffic.uplink_load=0.3"), 0)
      << said();
  EXPECT_THAT(said(), HasSubstr("reached --pcap-mb"));
  EXPECT_THAT(std::filesystem::file_size(out / kPcapFile),
              testing::AllOf(testing::Gt(800'000), testing::Le(1'000'000)));
  EXPECT_EQ(tshark.rows("!(eth.addr == 02:00:00:01:00:02) || frame.time_epoch < 0.01 || frame.time_delta < 0")
                .size(),
            0);
  EXPECT_GT(tshark.rows("frame.time_epoch < 0.0105").size(), 0);
}

TEST_F(PcapOption, ImpossibleChoicesExitAtOnceAndNameTheOption) {
  for (const char* command : {"simulate", "run"}) {
    for (const std::string option : {"--pcap-site 3", "--pcap-site -1", "--pcap-from 0.02", "--pcap-from nan",
                                     "--pcap-mb 0", "--pcap-mb 257"}) {
      EXPECT_EQ(play(command, "--pcap " + option), 2) << option;
      EXPECT_THAT(said(), HasSubstr(option.substr(0, option.find(' '))));
    }
    EXPECT_EQ(play(command, "--pcap-site 1"), 2);
  }
  EXPECT_FALSE(std::filesystem::exists(out));
}

}  // namespace
}  // namespace ranpool::rig
