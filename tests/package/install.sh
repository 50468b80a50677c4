#!/usr/bin/env bash
# Usage: install.sh BUILD_FOLDER PREFIX
# Installs elsewhere and then moves, so that nothing can depend on the prefix's path.
set -euo pipefail
rm -rf "$2" "$2.first"
cmake --install "$1" --prefix "$2.first" --strip >/dev/null
mv "$2.first" "$2"
for file in README.md CHANGELOG.md copyright docs/operations.md; do test -s "$2/share/doc/ranpool/$file"; done
