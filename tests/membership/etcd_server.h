#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "membership/etcd_store.h"
#include "rig/launch/child.h"
#include "support/loopback.h"
#include "support/temp_dir.h"

namespace ranpool::membership {

/// Runs a program of the PATH, with its output in a file.
inline rig::Child::Command logged(const std::filesystem::path& log, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"/bin/sh", "-c", R"(exec "$@" >"$0" 2>&1)", log});
  return {arguments, {}, live::allowed_cpus()};
}

inline int run_logged(const std::filesystem::path& log, const std::vector<std::string>& arguments) {
  return rig::Child(logged(log, arguments)).reap(true).value_or(rig::Child::End{}).exit_status.value_or(-1);
}

/// A loopback TCP port that is kept for the test, and refuses connections while no server of ours is on it.
class Port {
 public:
  Port() : socket_(live::checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
    // With this, a server can listen on it while it stays reserved.
    const int on = 1;
    setsockopt(socket_.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    socklen_t size = sizeof address;
    live::checked(bind(socket_.number(), reinterpret_cast<sockaddr*>(&address), size), "bind");
    getsockname(socket_.number(), reinterpret_cast<sockaddr*>(&address), &size);
    number_ = ntohs(address.sin_port);
  }
  std::string url(const std::string& scheme = "http") const {
    return fmt::format("{}://127.0.0.1:{}", scheme, number_);
  }
  int descriptor() const { return socket_.number(); }

 private:
  live::Descriptor socket_;
  int number_ = 0;
};

/// A one-member etcd on loopback. A secure one wants TLS, a client certificate and a password.
class EtcdServer {
 public:
  static constexpr const char* kPassword = "a \"quoted\" secret";

  explicit EtcdServer(bool secure = false) : config_{{clients_.url(secure ? "https" : "http")}} {
    if (secure) {
      // The gateway refuses a client certificate that has a common name, once there are users.
      make_certificate("server");
      config_.ca_file = config_.cert_file = path("server.crt");
      config_.key_file = path("server.key");
    }
    start();
    if (secure) require_passwords();
  }

  void require_passwords() {
    admin("auth/user/add", {{"name", "root"}, {"password", "for the test only"}});
    admin("auth/user/grant", {{"user", "root"}, {"role", "root"}});
    admin("auth/user/add", {{"name", "pool"}, {"password", kPassword}});
    admin("auth/role/add", {{"name", "pool"}});
    admin("auth/role/grant",
          {{"name", "pool"},
           {"perm", {{"permType", "READWRITE"}, {"key", kKeyInBase64}, {"range_end", kPrefixEndInBase64}}}});
    admin("auth/user/grant", {{"user", "pool"}, {"role", "pool"}});
    admin("auth/enable", nlohmann::json::object());
    config_.user = "pool";
    config_.password = kPassword;
  }

  /// Without `has_gateway` it is like one that was started from a configuration file.
  void start(bool has_gateway = true) {
    const std::string& url = config_.endpoints[0];
    std::vector<std::string> arguments = {"etcd",
                                          "--data-dir=" + path("data"),
                                          "--listen-client-urls=" + url,
                                          "--advertise-client-urls=" + url,
                                          "--listen-peer-urls=" + peers_.url(),
                                          "--initial-advertise-peer-urls=" + peers_.url(),
                                          "--initial-cluster=default=" + peers_.url(),
                                          "--heartbeat-interval=20",
                                          "--election-timeout=200",
                                          "--bcrypt-cost=4",
                                          fmt::format("--enable-grpc-gateway={}", has_gateway)};
    if (!config_.ca_file.empty()) {
      arguments.insert(arguments.end(), {"--cert-file=" + config_.cert_file, "--key-file=" + config_.key_file,
                                         "--trusted-ca-file=" + config_.ca_file, "--client-cert-auth"});
    }
    process_.emplace(logged(path("log"), arguments));
    const bool up = test::eventually([&] {
      try {
        return has_gateway
                   ? EtcdStore(config_).read({}).seen > 0
                   : HttpClient(config_).post({url + "/metrics", "", "", Millis(1000)}, {}).status == 200;
      } catch (const std::runtime_error&) {
        return false;
      }
    });
    if (!up) throw std::runtime_error("etcd did not start; is etcd-server installed?");
  }
  void kill() { process_.reset(); }
  /// As after a restore, it has the same users, and counts its log from 1 again.
  void start_afresh() {
    kill();
    std::filesystem::remove_all(path("data"));
    config_.user.clear();
    start();
    require_passwords();
  }
  /// From a new authority, in the same files.
  void restart_with_new_certificate() {
    kill();
    make_certificate("server");
    start();
  }
  void signal(int number) const { process_->signal(number); }

  /// Forgets all revisions before this one. Not for a secure server.
  void compact(std::int64_t revision) const { admin("kv/compaction", {{"revision", revision}}); }

  /// So far, as etcd counts them.
  int logins() const {
    const std::string text =
        HttpClient(config_).post({config_.endpoints[0] + "/metrics", "", "", Millis(10'000)}, {}).body;
    const std::size_t line = text.find(R"(grpc_server_started_total{grpc_method="Authenticate")");
    return std::stoi(text.substr(text.find("} ", line) + 2, 10));
  }
  /// Which ends its user's tokens.
  void set_password_again() const {
    const nlohmann::json root = {{"name", "root"}, {"password", "for the test only"}};
    const std::string token = nlohmann::json::parse(admin("auth/authenticate", root)).at("token");
    admin("auth/user/changepw", {{"name", "pool"}, {"password", kPassword}}, token);
  }

  const EtcdConfig& config() const { return config_; }
  void write_config(const TempDir& folder, const std::string& inside = "") const {
    std::string text = fmt::format("endpoints: [{}]\n", config_.endpoints[0]);
    if (!config_.user.empty()) {
      folder.write(inside + "password", config_.password + "\r\n");
      text +=
          fmt::format("ca_file: {0}\ncert_file: {0}\nkey_file: {1}\nuser: pool\npassword_file: password\n",
                      config_.cert_file, config_.key_file);
    }
    folder.write(inside + kEtcdFile, text);
  }
  /// Returns its path.
  std::string make_certificate(const std::string& name) const {
    EXPECT_EQ(run_logged(path("log"),
                         {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                          "-nodes", "-subj", "/O=" + name, "-addext", "subjectAltName=IP:127.0.0.1",
                          "-keyout", path(name + ".key"), "-out", path(name + ".crt")}),
              0);
    return path(name + ".crt");
  }

 private:
  static constexpr const char* kKeyInBase64 = "cmFucG9vbC9tYXA=";
  static constexpr const char* kPrefixEndInBase64 = "cmFucG9vbC9tYXE=";

  std::string path(const std::string& name) const { return folder_.path() / name; }
  std::string admin(const std::string& method, const nlohmann::json& request,
                    const std::string& token = "") const {
    const HttpClient::Reply reply = HttpClient(config_).post(
        {config_.endpoints[0] + "/v3/" + method, request.dump(), token, Millis(10'000)}, {});
    EXPECT_EQ(reply.status, 200) << method << ": " << reply.body;
    return reply.body;
  }

  TempDir folder_;
  Port clients_;
  Port peers_;
  EtcdConfig config_;
  std::optional<rig::Child> process_;
};

}  // namespace ranpool::membership
