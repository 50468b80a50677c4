# O31: the manual's commands do not build the examples on a fresh Debian

**Status:** mended

**Found by** a model, which followed the manual on a minimal Debian 12 from `debootstrap`.

**How it showed.** After `scripts/build` and an install, the first command of `docs/library.md` ended with `CMake was unable to find a build program corresponding to "Unix Makefiles"`.

**Cause.** The page left the generator to CMake, whose default needs `make`. The scripts install only Ninja. The test of the page ran on machines that happened to have both.

**Fix.** The page asks for Ninja.

**Test.** `docs.library`. The pages' tests now run with a `make` that fails.

**Cost.** None.
