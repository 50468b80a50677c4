#include "config/servers.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "config/feasible.h"
#include "config/forms.h"
#include "config/shape.h"

namespace ranpool::config {
namespace {

using protocol::Settings;
using Server = Settings::Server;

std::vector<int> numbers_in(const Value& value) {
  std::vector<int> numbers;
  for (const Value& item : value.items()) {
    std::vector<std::string> ends;
    boost::split(ends, item.word(), boost::is_any_of("-"));
    if (ends.size() > 2 || ends[0].empty() || std::isdigit(static_cast<unsigned char>(ends[0][0])) == 0)
      item.fail("expected a number such as 7, or a range such as 0-3; not " + text::quote(item.text()));
    const auto first = static_cast<int>(item.with_text(ends.front()).whole(0, Settings::kMaxServers - 1));
    const auto last = item.with_text(ends.back()).whole(first, Settings::kMaxServers - 1);
    for (int server = first; server <= last; ++server) numbers.push_back(server);
  }
  return numbers;
}

struct Name {
  static void read(const Value& value, std::string& field) {
    field = value.word();
    if (field.empty() || field.size() > 63 ||
        field.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") != std::string::npos)
      value.fail("a name has 1 to 63 letters, digits, dots, dashes and underscores");
  }
  static std::string write(const std::string& field) { return field.empty() ? "" : text::yaml_string(field); }
};

template <typename S, typename Key>
void server_keys(S& server, const Key& key) {
  key("office", server.office, Name{});
  key("rack", server.rack, Name{});
  key("host", server.host, Name{});
  key("cores", server.cores, form::Or<form::Whole>{"", {1, 512}});
  key("port_gbps", server.port_gbps, form::Or<form::Number>{"", form::kGbps});
}

// Names of racks and hosts count within their office. A host in no named rack is as a rack of its own.
void number_places(const Value& value, std::vector<Server>& servers) {
  std::map<std::string, int> offices;
  std::map<std::array<std::string, 3>, int> domains;
  std::map<std::array<std::string, 2>, std::string> racks;
  for (int index = 0; index < std::ssize(servers); ++index) {
    Server& its = servers[index];
    if (!its.office.empty())
      its.office_number = offices.try_emplace(its.office, offices.size()).first->second;
    if (!its.host.empty() && racks.try_emplace({its.office, its.host}, its.rack).first->second != its.rack)
      value.fail(fmt::format("the servers of host {} are not all in one rack", its.host));
    if (its.rack.empty() && its.host.empty()) continue;
    its.first_of_domain =
        domains.try_emplace({its.office, its.rack, its.rack.empty() ? its.host : ""}, index).first->second;
  }
}

}  // namespace

void form::EachServer::read(const Value& value, std::vector<Server>& field) {
  field.clear();
  std::vector<std::string> names = {"servers"};
  const Server any;
  server_keys(any, lister(names));
  for (const Value& entry : value.items()) {
    Values values;
    for (const Value& member : entry.members()) {
      if (std::ranges::count(names, member.key()) == 0)
        member.fail("unknown key of pool.each_server; " + text::suggestion(member.key(), names));
      add_once(values, member);
    }
    if (!values.contains("servers")) entry.fail("each entry needs `servers`, such as 7 or 0-3");
    for (const std::size_t index : numbers_in(values.at("servers"))) {
      field.resize(std::max(field.size(), index + 1));
      server_keys(field[index], reader(values));
    }
  }
  while (!field.empty() && field.back() == any) field.pop_back();
  number_places(value, field);
}

std::string form::EachServer::write(const std::vector<Server>& field) {
  std::vector<std::string> entries;
  for (std::size_t first = 0, last = 0; first < field.size(); first = ++last) {
    while (last + 1 < field.size() && field[last + 1] == field[first]) ++last;
    Entries members;
    server_keys(field[first], writer(members));
    std::string entry = fmt::format("{{servers: {}{}", first, first == last ? "" : fmt::format("-{}", last));
    for (const auto& [name, yaml] : members) entry += fmt::format(", {}: {}", name, yaml);
    if (!members.empty()) entries.push_back(entry + '}');
  }
  return entries.empty() ? "" : fmt::format("[{}]", fmt::join(entries, ", "));
}

void check_servers(const Settings& s, const Values& values) {
  const auto refuse = [&](const std::string& cause) { fail(values, {"pool.each_server"}, cause); };
  if (s.offices > s.servers)
    fail(values, {"pool.offices"},
         fmt::format("{} servers cannot stand in {} offices", s.servers, s.offices));
  if (std::ssize(s.each_server) > s.servers)
    refuse(fmt::format("there is no server-{}: pool.servers is {}", s.each_server.size() - 1, s.servers));
  const bool names_offices =
      std::ranges::any_of(s.each_server, [](auto& its) { return !its.office.empty(); });
  if (names_offices && s.offices != 0) refuse("offices are named here, so leave out pool.offices");
  for (int index = 0; index < s.servers; ++index) {
    const Server& its = s.server(NodeId::server(index));
    if (names_offices && its.office.empty())
      refuse(fmt::format("server-{} needs an office, since others have one", index));
    if (its.first_of_domain < 0) continue;
    if (s.domains != 0) refuse("racks or hosts are named here, so leave out pool.domains");
    if (s.office_of(NodeId::server(index)) != s.office_of(NodeId::server(its.first_of_domain)))
      refuse("pool.offices deals the servers of one rack or host to several offices: name each one's office");
  }
}

// A block's holders must stay apart. And a node that is behind must not trust a domain that is one no more,
// unless that domain has become an office, within which no pair lies while another office serves.
void require_same_domains(const Settings& last, const Settings& next) {
  const bool has_offices = next.count_offices() > 1;
  for (int index = 1; index < last.servers; ++index) {
    for (int earlier = 0; earlier < index; ++earlier) {
      const NodeId one = NodeId::server(earlier);
      const NodeId other = NodeId::server(index);
      const bool shared = last.rack_of(one) == last.rack_of(other);
      if (shared == (next.rack_of(one) == next.rack_of(other)) ||
          (shared && has_offices && next.office_of(one) == next.office_of(other)))
        continue;
      throw InputError(fmt::format("{} and {} would {} a rack or a host, which cannot change under load. {}",
                                   one.name(), other.name(), shared ? "no longer share" : "share",
                                   kWhileStopped));
    }
  }
}

}  // namespace ranpool::config
