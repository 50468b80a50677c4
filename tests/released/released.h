#pragma once

#include <set>

#include "rig/operate/by_hand.h"

namespace ranpool::rig {

/// Works on a copy of what a release wrote.
class Released : public ByHandTest {
 protected:
  using Json = nlohmann::json;
  using Blocks = std::multiset<std::tuple<UserId, Seq, std::string>>;

  explicit Released(const std::string& release = "0.1.0") {
    std::filesystem::copy(RANPOOL_SOURCE_DIR "/tests/released/" + release, folder.path(),
                          std::filesystem::copy_options::recursive);
  }

  std::vector<Json> lines(const std::string& name) const {
    std::vector<Json> all;
    std::istringstream stream(text(name));
    for (std::string line; std::getline(stream, line);) all.push_back(Json::parse(line));
    return all;
  }
  /// Of a printed history's lines that have this value, with their digests.
  Blocks blocks(const std::string& name, const char* key, const std::string& value) const {
    Blocks found;
    for (const Json& line : lines(name)) {
      if (line.value(key, "") == value) found.emplace(line["user"], line["seq"], line["digest"]);
    }
    return found;
  }
};

}  // namespace ranpool::rig
