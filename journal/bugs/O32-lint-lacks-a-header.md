# O32: `scripts/test` fails its lint on a fresh Debian

**Status:** mended

**Found by** a model, on a minimal Debian 12 from `debootstrap`.

**How it showed.** clang-tidy ended with `'sanitizer/asan_interface.h' file not found` in `src/base/arena.cpp`.

**Cause.** clang's copy of that header is in `libclang-rt-14-dev`, which Debian only recommends, and the scripts install no recommended packages. The machines that ran CI already had it.

**Fix.** `scripts/packages-test.txt` names the package.

**Test.** None in CI, whose machines are not fresh. On that Debian, `scripts/lint src/base/arena.cpp` failed without the package and passed with it.

**Cost.** One more package for the tests.
