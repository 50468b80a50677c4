#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "live/system.h"

/// Unix sockets that carry messages, and open files with them. Paths may be of any length.
namespace ranpool::live {

Descriptor unix_socket(int flags = 0);
/// False, with errno set, if the call fails. Both throw if the path's folder cannot be opened.
bool bind_to(const Descriptor& socket, const std::filesystem::path& path);
bool connect_to(const Descriptor& socket, const std::filesystem::path& path);

/// Never blocks.
bool send_with(const Descriptor& socket, Bytes message, std::span<const int> descriptors);
/// Returns the message's size, 0 at the connection's end, or -1. The descriptors are the caller's to close.
ssize_t receive_with(const Descriptor& socket, MutableBytes message, std::vector<int>& descriptors);

}  // namespace ranpool::live
