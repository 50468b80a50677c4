#include "live/unix_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace ranpool::live {
namespace {

// The kernel's limit for one message.
constexpr std::size_t kMaxDescriptors = 253;

struct alignas(cmsghdr) Rights {
  std::array<char, CMSG_SPACE(kMaxDescriptors * sizeof(int))> bytes{};
};

// The path goes by its folder's descriptor, since an address holds only 107 bytes.
bool at_path(decltype(&connect) call, const Descriptor& socket, const std::filesystem::path& path) {
  const Descriptor folder(checked(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC),
                                  "cannot open " + path.parent_path().string()));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}", folder.number(),
                   path.filename().string());
  return call(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

Descriptor unix_socket(int flags) {
  return Descriptor(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "socket"));
}

bool bind_to(const Descriptor& socket, const std::filesystem::path& path) {
  return at_path(bind, socket, path);
}

bool connect_to(const Descriptor& socket, const std::filesystem::path& path) {
  return at_path(connect, socket, path);
}

bool send_with(const Descriptor& socket, Bytes message, std::span<const int> descriptors) {
  if (descriptors.size() > kMaxDescriptors) return false;
  iovec data{const_cast<std::uint8_t*>(message.data()), message.size()};
  Rights rights;
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    header.msg_control = &rights;
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    auto* control = new (&rights) cmsghdr{
        .cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket.number(), &header, MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
}

ssize_t receive_with(const Descriptor& socket, MutableBytes message, std::vector<int>& descriptors) {
  iovec data{message.data(), message.size()};
  Rights rights;
  msghdr header{.msg_iov = &data, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  const ssize_t bytes = TEMP_FAILURE_RETRY(recvmsg(socket.number(), &header, MSG_CMSG_CLOEXEC));
  if (const cmsghdr* control = bytes > 0 ? CMSG_FIRSTHDR(&header) : nullptr) {
    descriptors.resize((control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(descriptors.data(), CMSG_DATA(control), descriptors.size() * sizeof(int));
  }
  return bytes;
}

}  // namespace ranpool::live
