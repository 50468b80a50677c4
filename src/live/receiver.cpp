#include "live/receiver.h"

#include <netinet/udp.h>

#include <cstring>

namespace ranpool::live {
namespace {

template <typename T>
std::optional<T> control_value(msghdr header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    T value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace

Receiver::Receiver(const Socket& socket) : socket_(socket.number()) {
  for (int i = 0; i < kBatch; ++i) {
    msghdr& header = headers_[i].msg_hdr;
    header.msg_iov = &vectors_[i];
    header.msg_iovlen = 1;
    header.msg_control = &controls_[i];
  }
}

int Receiver::receive(int most) {
  for (int i = 0; i < count_; ++i) headers_[i].msg_hdr.msg_controllen = sizeof(Control);
  count_ = std::max(0, recvmmsg(socket_, headers_.data(), most, MSG_DONTWAIT, nullptr));
  if (count_ > 0) received_at_ = wall_now();
  return count_;
}

WallNanos Receiver::arrival(int index) const {
  const auto time = control_value<timespec>(headers_[index].msg_hdr, SOL_SOCKET, SCM_TIMESTAMPNS);
  return time ? from_stamp(from_timespec(*time), received_at_) : received_at_;
}

std::size_t Receiver::segment_bytes(int index) const {
  const auto bytes = control_value<int>(headers_[index].msg_hdr, IPPROTO_UDP, UDP_GRO);
  return bytes > 0 ? *bytes : size(index);
}

}  // namespace ranpool::live
