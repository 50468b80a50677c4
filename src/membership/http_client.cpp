#include "membership/http_client.h"

#include <curl/curl.h>

#include <array>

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

}  // namespace

HttpClient::HttpClient(const EtcdConfig& config) : config_(&config) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (started != CURLE_OK) throw std::runtime_error(curl_easy_strerror(started));
}

HttpClient::Reply HttpClient::post(const Request& request, const std::stop_token& stop) {
  if (stop.stop_requested()) throw NoReply("stopped", false, false);
  if (!connections_) connections_ = {curl_multi_init(), curl_multi_cleanup};
  const std::shared_ptr<void> in_use = connections_;
  CURLM* multi = in_use.get();
  Reply reply;
  std::array<char, CURL_ERROR_SIZE> error{};
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      curl_slist_append(nullptr, ("Authorization: " + request.token).c_str()), curl_slist_free_all);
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
  // Or a stop or a timeout would wait for a look-up whose name server is silent.
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);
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
    // Whatever libcurl keeps may be the cause: a connection, which over HTTP/2 outlives a time-out, a name's
    // address, or what it has read of `ca_file`.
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
