#pragma once

#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <set>

#include "rig/capture/pcap.h"
#include "support/temp_dir.h"

namespace ranpool::rig {

using Row = std::vector<std::string>;

inline Row split(const std::string& text, const char* separator) {
  Row parts;
  return text.empty() ? parts : boost::split(parts, text, boost::is_any_of(separator));
}

class Tshark {
 public:
  explicit Tshark(const std::filesystem::path& folder, std::string options = kWiresharkOptions)
      : folder_(folder), options_(std::move(options)) {}

  /// One row for each frame that matches. A field that occurs several times is a list with commas.
  std::vector<Row> rows(const std::string& filter, const Row& fields = {"frame.number"}) const {
    const std::filesystem::path out = folder_ / "tshark.out";
    const std::filesystem::path errors = folder_ / "tshark.err";
    const std::string command = "tshark -n -r '" + (folder_ / kPcapFile).string() + "' " + options_ +
                                " -Y '" + filter + "' -T fields -e " + boost::join(fields, " -e ") + " >'" +
                                out.string() + "' 2>'" + errors.string() + "'";
    EXPECT_EQ(std::system(command.c_str()), 0) << std::ifstream(errors).rdbuf();
    std::vector<Row> all;
    std::ifstream file(out);
    for (std::string line; std::getline(file, line);) all.push_back(split(line, "\t"));
    return all;
  }

  void expect_grants_samples_bits_and_nothing_malformed() const {
    EXPECT_EQ(
        rows("_ws.malformed || _ws.expert || !ecpri || (ecpri.type < 64 && ecpri.type != 1 && !oran_fh_cus)")
            .size(),
        0);
    const std::vector<Row> all = rows("oran_fh_cus", {"ecpri.type", "oran_fh_cus.data_direction"});
    EXPECT_EQ(std::set(all.begin(), all.end()), (std::set<Row>{{"0x00", "0"}, {"0x02", "0"}}));
    EXPECT_GT(rows("ecpri.type == 1").size(), 0);
  }

 private:
  std::filesystem::path folder_;
  std::string options_;
};

}  // namespace ranpool::rig
