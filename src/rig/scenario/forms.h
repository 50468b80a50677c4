#pragma once

#include "config/forms.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {
namespace text = config::text;
}

/// The forms that only a scenario's keys take.
namespace ranpool::rig::form {

using namespace config::form;  // NOLINT(google-build-using-namespace): these add to those
using config::Value;

struct Seed {
  static void read(const Value& value, std::uint64_t& field);
  static std::string write(std::uint64_t field);
};

/// `[low, high]`, or one number for both.
struct SnrRange {
  static void read(const Value& value, Traffic& field);
  static std::string write(const Traffic& field);
};

/// Left out if it is empty, as is a list of none.
struct Text {
  static void read(const Value& value, std::string& field);
  static std::string write(const std::string& field);
};

struct Texts {
  static void read(const Value& value, std::vector<std::string>& field);
  static std::string write(const std::vector<std::string>& field);
};

struct Path {
  static void read(const Value& value, std::filesystem::path& field);
  static std::string write(const std::filesystem::path& field);
};

/// `7`, `100-129`, `all`, or a list of those.
struct Sites {
  const protocol::Settings& settings;

  void read(const Value& value, std::vector<int>& field) const;
  static std::string write(const std::vector<int>& field);
};

/// One node of the network, or a list of them.
struct Nodes {
  const protocol::Settings& settings;

  void read(const Value& value, NodeId& field) const;
  void read(const Value& value, std::vector<NodeId>& field) const;
  static std::string write(NodeId field);
  static std::string write(const std::vector<NodeId>& field);
};

}  // namespace ranpool::rig::form
