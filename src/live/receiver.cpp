#include "live/receiver.h"

#include <algorithm>
#include <cstring>

namespace ranpool::live {

Receiver::Receiver(const Socket& socket) : socket_(socket.number()) {
  for (int i = 0; i < kBatch; ++i) {
    msghdr& header = headers_[i].msg_hdr;
    header.msg_iov = &vectors_[i];
    header.msg_iovlen = 1;
    header.msg_control = &controls_[i];
  }
}

int Receiver::receive() {
  for (int i = 0; i < count_; ++i) headers_[i].msg_hdr.msg_controllen = sizeof(Control);
  count_ = std::max(0, recvmmsg(socket_, headers_.data(), kBatch, MSG_DONTWAIT, nullptr));
  return count_;
}

WallNanos Receiver::arrival(int index) const {
  const cmsghdr* control = CMSG_FIRSTHDR(&headers_[index].msg_hdr);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return wall_now();
  timespec time{};
  std::memcpy(&time, CMSG_DATA(control), sizeof time);
  return from_timespec(time);
}

}  // namespace ranpool::live
