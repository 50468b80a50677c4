#include "durable/faulty_storage.h"

#include <unistd.h>

#include <atomic>

namespace ranpool {
namespace {

std::atomic<const FaultyStorage::Fault*>& standing() {
  static std::atomic<const FaultyStorage::Fault*> fault = nullptr;
  return fault;
}

bool fails(FaultyStorage::Call call, int descriptor) {
  const FaultyStorage::Fault* fault = standing();
  if (fault == nullptr) return false;
  const int error =
      (*fault)(call, std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  errno = error;
  return error != 0;
}

}  // namespace

FaultyStorage::FaultyStorage(Fault fault) : fault_(std::move(fault)) { standing() = &fault_; }

FaultyStorage::~FaultyStorage() { standing() = nullptr; }

// The linker's --wrap gives them these names.
ssize_t real_pread(int descriptor, void* to, std::size_t size, off_t at) asm("__real_pread");
ssize_t faulty_pread(int descriptor, void* to, std::size_t size, off_t at) asm("__wrap_pread");
int real_fdatasync(int descriptor) asm("__real_fdatasync");
int faulty_fdatasync(int descriptor) asm("__wrap_fdatasync");

ssize_t faulty_pread(int descriptor, void* to, std::size_t size, off_t at) {
  return fails(FaultyStorage::Call::kRead, descriptor) ? -1 : real_pread(descriptor, to, size, at);
}

int faulty_fdatasync(int descriptor) {
  return fails(FaultyStorage::Call::kSync, descriptor) ? -1 : real_fdatasync(descriptor);
}

}  // namespace ranpool
