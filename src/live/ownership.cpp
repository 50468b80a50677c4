#include "live/ownership.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "live/system.h"

namespace ranpool::live {
namespace {

namespace fs = std::filesystem;

// The folder's owner may have put a link to another file in its place.
Descriptor open_itself(const fs::path& made) {
  Descriptor file(open(made.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.number(), &status) != 0 || (!S_ISDIR(status.st_mode) && status.st_nlink > 1))
    return Descriptor(-1);
  return file;
}

}  // namespace

void hand_over(const fs::path& made, const fs::path& like) {
  struct stat model {};
  if (geteuid() != 0 || stat((like.empty() ? fs::absolute(made).parent_path() : like).c_str(), &model) != 0)
    return;
  std::ignore = fchown(open_itself(made).number(), model.st_uid, model.st_gid);
}

void share(const fs::path& made) {
  fchmod(open_itself(made).number(), 0644);
  hand_over(made);
}

}  // namespace ranpool::live
