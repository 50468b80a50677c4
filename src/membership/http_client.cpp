#include "membership/http_client.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <fmt/core.h>
#include <netdb.h>

#include <array>

#include "live/look_up.h"

namespace ranpool::membership {
namespace {

constexpr long kConnectMillis = 1000;  // NOLINT(google-runtime-int): libcurl's type
// The map travels in base64.
constexpr std::size_t kMaxReplyBytes = 2 * kMaxMapBytes;

std::size_t append(char* bytes, std::size_t /*size*/, std::size_t count, void* to) {
  auto& body = *static_cast<std::string*>(to);
  if (body.size() + count > kMaxReplyBytes) return 0;
  body.append(bytes, count);
  return count;
}

void set_if_given(CURL* easy, CURLoption option, const std::string& value) {
  if (!value.empty()) curl_easy_setopt(easy, option, value.c_str());
}

using List = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

List list_of(const std::string& line) {
  return {line.empty() ? nullptr : curl_slist_append(nullptr, line.c_str()), curl_slist_free_all};
}

/// For CURLOPT_RESOLVE, and empty if the URL takes no name server. libcurl's own look-up would count against
/// the limit for connecting, and be thrown away with the request.
std::string addresses_for(const HttpClient::Request& request, bool is_in_doubt, const std::stop_token& stop) {
  const std::size_t start = request.url.find("://") + 3;
  const std::string host_and_port = request.url.substr(start, request.url.find('/', start) - start);
  const std::string host = host_and_port.substr(0, host_and_port.rfind(':'));
  if (in_addr number{};
      host.starts_with('[') || host == "localhost" || inet_pton(AF_INET, host.c_str(), &number) == 1)
    return "";
  const live::Found found = live::last_found(
      host, {is_in_doubt, std::min(request.limit, Millis(kConnectMillis)), request.waits_for_name}, stop);
  if (found.addresses.empty())
    throw HttpClient::NoReply(fmt::format("cannot resolve '{}': {}", host, gai_strerror(found.error)), false,
                              false);
  std::string line = host_and_port;
  for (const std::string& address : found.addresses) {
    line += line.size() == host_and_port.size() ? ':' : ',';
    line += address.find(':') == std::string::npos ? address : '[' + address + ']';
  }
  return line;
}

}  // namespace

HttpClient::HttpClient(const EtcdConfig& config) : config_(&config) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) throw std::runtime_error(curl_easy_strerror(started));
}

HttpClient::Reply HttpClient::post(const Request& request, const std::stop_token& stop) {
  if (stop.stop_requested()) throw NoReply("stopped", false, false);
  const List addresses = list_of(addresses_for(request, !connections_, stop));
  if (!connections_) connections_ = {curl_multi_init(), curl_multi_cleanup};
  const std::shared_ptr<void> in_use = connections_;
  CURLM* multi = in_use.get();
  Reply reply;
  std::array<char, CURL_ERROR_SIZE> error{};
  const List headers = list_of("Authorization: " + request.token);
  const auto finish = [multi](CURL* done) {
    curl_multi_remove_handle(multi, done);
    curl_easy_cleanup(done);
  };
  const std::unique_ptr<CURL, decltype(finish)> handle(curl_easy_init(), finish);
  CURL* easy = handle.get();
  if (multi == nullptr || easy == nullptr) throw std::bad_alloc();

  curl_easy_setopt(easy, CURLOPT_URL, request.url.c_str());
  if (!request.body.empty()) curl_easy_setopt(easy, CURLOPT_POSTFIELDS, request.body.c_str());
  if (!request.token.empty()) curl_easy_setopt(easy, CURLOPT_HTTPHEADER, headers.get());
  // A proxy that the environment names for other purposes must not see the credentials.
  curl_easy_setopt(easy, CURLOPT_PROXY, "");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_RESOLVE, addresses.get());
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, kConnectMillis);
  curl_easy_setopt(easy, CURLOPT_TIMEOUT_MS, request.limit.count());
  curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, error.data());
  curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(easy, CURLOPT_WRITEDATA, &reply.body);
  set_if_given(easy, CURLOPT_CAINFO, config_->ca_file);
  if (!config_->ca_file.empty()) curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  set_if_given(easy, CURLOPT_SSLCERT, config_->cert_file);
  set_if_given(easy, CURLOPT_SSLKEY, config_->key_file);
  curl_multi_add_handle(multi, easy);

  const std::stop_callback wake(stop, [multi] { curl_multi_wakeup(multi); });
  for (int running = 0; curl_multi_perform(multi, &running) == CURLM_OK && running > 0;) {
    if (stop.stop_requested()) throw NoReply("stopped", false, false);
    if (request.enough && request.enough(reply.body)) return reply;
    curl_multi_poll(multi, nullptr, 0, static_cast<int>(request.limit.count()), nullptr);
  }
  int queued = 0;
  const CURLMsg* end = curl_multi_info_read(multi, &queued);
  const CURLcode result = end == nullptr ? CURLE_FAILED_INIT : end->data.result;
  if (result != CURLE_OK && !(request.enough && result == CURLE_OPERATION_TIMEDOUT)) {
    // Whatever libcurl keeps may be the cause: a connection, which over HTTP/2 outlives a time-out, or what
    // it has read of `ca_file`.
    connections_.reset();
    long sent = 0;  // NOLINT(google-runtime-int): libcurl's type
    curl_easy_getinfo(easy, CURLINFO_REQUEST_SIZE, &sent);
    throw NoReply(error[0] != 0 ? error.data() : curl_easy_strerror(result), sent > 0,
                  result == CURLE_OPERATION_TIMEDOUT);
  }
  long status = 0;  // NOLINT(google-runtime-int): libcurl's type
  curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &status);
  reply.status = static_cast<int>(status);
  return reply;
}

}  // namespace ranpool::membership
