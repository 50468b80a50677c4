# O32: `scripts/test` fails on a fresh Debian

**Status:** mended

**Found by** a model, on a minimal Debian 12 from `debootstrap`.

**How it showed.** clang-tidy ended with `'sanitizer/asan_interface.h' file not found` in `src/base/arena.cpp`. The tests of etcd over TLS could not make their certificates.

**Cause.** clang's copy of that header is in `libclang-rt-14-dev`, and the tests call `openssl`. The scripts named neither, and the machines that ran CI already had both.

**Fix.** `scripts/packages-test.txt` names them.

**Test.** None in CI, whose machines are not fresh. On that Debian, `scripts/lint src/base/arena.cpp` and `membership.SecureEtcd.AWrongPasswordKeyOrCertificateIsRefused` each failed without its package and passed with it.

**Cost.** Two more packages for the tests.
