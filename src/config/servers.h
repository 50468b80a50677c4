#pragma once

#include "config/value.h"
#include "protocol/settings.h"

/// Where each server stands, and how large it is.
namespace ranpool::config {

namespace form {
/// A list such as `[{servers: 0-3, office: east, rack: a}]`. Later entries add to earlier ones.
struct EachServer {
  static void read(const Value& value, std::vector<protocol::Settings::Server>& field);
  static std::string write(const std::vector<protocol::Settings::Server>& field);
};
}  // namespace form

/// Throws InputError if pool.each_server contradicts the other keys.
void check_servers(const protocol::Settings& settings, const Values& values);
/// Throws InputError unless running nodes with either of these agree on what survives a domain's loss.
void require_same_domains(const protocol::Settings& last, const protocol::Settings& next);

}  // namespace ranpool::config
