#pragma once

#include <filesystem>

namespace ranpool::live {

/// What root makes in a pool's folders is for the nodes' user. Under root, this gives `made` the owner and
/// the group of `like`, by default its folder. A file system that has no owners is left as it is.
void hand_over(const std::filesystem::path& made, const std::filesystem::path& like = {});
/// The same for a file that any node may read. Its folder guards it, whatever the writer's umask is.
void share(const std::filesystem::path& made);

}  // namespace ranpool::live
