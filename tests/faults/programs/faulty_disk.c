// Preloaded, this stands in for one host's failing disk. The file $DISK_FAULT holds a `struct Fault`, which
// harness/host.py changes while the program runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

struct Fault {
  int64_t unreadable_tail;  // this many bytes at the end of each file
  int64_t writes_fail;
  int64_t syncs_fail;
  int64_t sync_us;
  char path[224];  // only files that have this in their path
};

static const struct Fault none;
static const struct Fault* fault = &none;

__attribute__((constructor)) static void start(void) {
  const int file = open(getenv("DISK_FAULT"), O_RDONLY);
  fault = mmap(0, sizeof *fault, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static int is_hit(int file) {
  char link[32], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && path[0] == '/' && strstr(path, fault->path);
}

static int failure(void) {
  errno = EIO;
  return -1;
}

// Shortens a read to what lies before the damage. False if it starts there.
static int can_read(int file, size_t* size, off_t at) {
  struct stat status;
  if (!fault->unreadable_tail || !is_hit(file) || fstat(file, &status) != 0) return 1;
  if (at < 0) at = lseek(file, 0, SEEK_CUR);
  const off_t intact = status.st_size - fault->unreadable_tail - at;
  if (intact > 0 && *size > (size_t)intact) *size = intact;
  return intact > 0 || at >= status.st_size;
}

static int can_write(int file) { return !fault->writes_fail || !is_hit(file); }

static int can_sync(int file) {
  if (!(fault->syncs_fail || fault->sync_us) || !is_hit(file)) return 1;
  usleep(fault->sync_us);
  return !fault->syncs_fail;
}

#define UNLESS_IT_FAILS(works, name, ...)    \
  static __typeof__(name)* real;             \
  if (!real) real = dlsym(RTLD_NEXT, #name); \
  return works ? real(__VA_ARGS__) : failure()

ssize_t read(int file, void* to, size_t size) {
  UNLESS_IT_FAILS(can_read(file, &size, -1), read, file, to, size);
}
ssize_t pread(int file, void* to, size_t size, off_t at) {
  UNLESS_IT_FAILS(can_read(file, &size, at), pread, file, to, size, at);
}
ssize_t write(int file, const void* from, size_t size) {
  UNLESS_IT_FAILS(can_write(file), write, file, from, size);
}
ssize_t pwrite(int file, const void* from, size_t size, off_t at) {
  UNLESS_IT_FAILS(can_write(file), pwrite, file, from, size, at);
}
int fsync(int file) { UNLESS_IT_FAILS(can_sync(file), fsync, file); }
int fdatasync(int file) { UNLESS_IT_FAILS(can_sync(file), fdatasync, file); }
