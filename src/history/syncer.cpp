#include "history/syncer.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

namespace ranpool::history {
namespace {

constexpr std::chrono::milliseconds kLook(10);

thread_local Syncer* of_this_thread = nullptr;

}  // namespace

struct Syncer::Desk {
  void work() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [&] { return is_busy() || is_closed; });
      if (!is_busy()) return;
      lock.unlock();
      const int result = call(descriptor) == 0 ? 0 : errno;
      close(descriptor);
      lock.lock();
      error = result;
      descriptor = -1;
      changed.notify_all();
    }
  }
  bool is_busy() const { return descriptor >= 0; }

  std::mutex mutex;
  std::condition_variable changed;
  int descriptor = -1;  ///< the worker's own, since the caller may close its file and go
  Call call = nullptr;
  int error = 0;
  bool is_closed = false;
};

Syncer::Use::Use(Syncer& syncer) { of_this_thread = &syncer; }

Syncer::Use::~Use() { of_this_thread = nullptr; }

Syncer::Syncer(const SyncPatience& patience, Left left)
    : patience_(patience), left_(left), desk_(std::make_shared<Desk>()) {}

Syncer::~Syncer() {
  if (!worker_.joinable()) return;
  std::unique_lock lock(desk_->mutex);
  desk_->is_closed = true;
  const bool is_busy = desk_->is_busy();
  lock.unlock();
  desk_->changed.notify_all();
  is_busy ? worker_.detach() : worker_.join();
}

int Syncer::sync(int descriptor, Call call) {
  return of_this_thread != nullptr ? of_this_thread->hand_over(descriptor, call) : call(descriptor);
}

int Syncer::leave() const {
  errno = ECANCELED;
  return left_ == Left::kPasses ? 0 : -1;
}

int Syncer::hand_over(int descriptor, Call call) {
  if (patience_.is_over()) return leave();
  if (!worker_.joinable()) worker_ = std::thread(&Desk::work, desk_);
  std::unique_lock lock(desk_->mutex);
  desk_->call = call;
  desk_->descriptor = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  if (!desk_->is_busy()) return -1;
  desk_->changed.notify_all();
  while (!desk_->changed.wait_for(lock, kLook, [&] { return !desk_->is_busy(); })) {
    if (patience_.is_over()) return leave();
  }
  errno = desk_->error;
  return desk_->error == 0 ? 0 : -1;
}

}  // namespace ranpool::history
