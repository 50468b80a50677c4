#include "ops/page_server.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <map>
#include <thread>

namespace ranpool::ops {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

// Beyond that the oldest of the busiest host's is closed, so that clients cannot take the descriptors that
// the node needs, nor one host another's scrape.
constexpr std::size_t kMostClients = 128;
// For a whole request and its answer.
constexpr std::chrono::seconds kPatience(10);
constexpr std::chrono::milliseconds kPauseAfterError(50);

struct Client {
  explicit Client(tcp::socket accepted)
      : socket(std::move(accepted)), deadline(socket.get_executor(), kPatience) {
    error_code gone;
    host = socket.remote_endpoint(gone).address();
  }

  void close() {
    error_code ignored;
    socket.close(ignored);
    deadline.cancel();
  }

  tcp::socket socket;
  asio::ip::address host;
  asio::steady_timer deadline;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

void close_on_exec(int descriptor) { live::checked(fcntl(descriptor, F_SETFD, FD_CLOEXEC), "fcntl"); }

}  // namespace

class PageServer::Listener {
 public:
  Listener(live::Address address, std::vector<Page> pages)
      : pages_(std::move(pages)), acceptor_(io_, {asio::ip::address_v4(address.host), address.port}) {
    close_on_exec(acceptor_.native_handle());
    port_ = acceptor_.local_endpoint().port();
    accept();
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~Listener() { io_.stop(); }

  std::uint16_t port() const { return port_; }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) {
        pause_.expires_after(kPauseAfterError);
        return pause_.async_wait([this](error_code /*error*/) { accept(); });
      }
      close_on_exec(socket.native_handle());
      serve(std::make_shared<Client>(std::move(socket)));
      accept();
    });
  }

  void serve(const std::shared_ptr<Client>& client) {
    std::erase_if(clients_, [](const auto& other) { return !other->socket.is_open(); });
    if (clients_.size() >= kMostClients) {
      std::map<asio::ip::address, int> counts;
      for (const auto& other : clients_) ++counts[other->host];
      (*std::ranges::max_element(clients_, {}, [&](const auto& other) {
        return counts[other->host];
      }))->close();
    }
    clients_.push_back(client);
    client->deadline.async_wait([client](error_code /*error*/) { client->close(); });
    http::async_read(client->socket, client->buffer, client->request,
                     [this, client](error_code error, std::size_t /*bytes*/) {
                       error ? client->close() : answer(client);
                     });
  }

  void answer(const std::shared_ptr<Client>& client) const {
    const std::string target(client->request.target());
    const std::size_t mark = target.find('?');
    http::response<http::string_body>& response = client->response;
    const auto page = std::ranges::find(pages_, target.substr(0, mark), &Page::path);
    if (page == pages_.end()) {
      response.result(http::status::not_found);
    } else if (client->request.method() != http::verb::get) {
      response.result(http::status::method_not_allowed);
    } else {
      response.set(http::field::content_type, page->content_type);
      Reply reply = page->write(mark == std::string::npos ? "" : target.substr(mark + 1));
      if (!reply.is_ok) response.result(http::status::service_unavailable);
      response.body() = std::move(reply.text);
    }
    response.keep_alive(false);
    response.prepare_payload();
    http::async_write(client->socket, response,
                      [client](error_code /*error*/, std::size_t /*bytes*/) { client->close(); });
  }

  std::vector<Page> pages_;
  asio::io_context io_{1};
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{io_};
  std::deque<std::shared_ptr<Client>> clients_;  ///< oldest first
  std::uint16_t port_ = 0;
  std::jthread thread_;
};

PageServer::PageServer(live::Address address, std::vector<Page> pages)
    : listener_(std::make_unique<Listener>(address, std::move(pages))) {}

PageServer::~PageServer() = default;

std::uint16_t PageServer::port() const { return listener_->port(); }

}  // namespace ranpool::ops
