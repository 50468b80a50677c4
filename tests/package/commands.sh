#!/usr/bin/env bash
# Every command's --help has an example that fits it, and shipped scenarios are found by name.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

checked=0
check_help() {
  local examples name
  examples=$(ranpool "$@" --help | sed -n '/^Examples\?:/,$p')
  [[ $examples == *"ranpool $*"* ]] || fail "ranpool $* --help has no example of it"
  check_options <<<"$examples"
  checked=$((checked + 1))
  for name in $(subcommands "$@"); do check_help "$@" "$name"; done
}
check_help
((checked > 15)) || fail "found only $checked commands"

for name in small small.yaml scenarios/small.yaml; do expect 0 '24 carriers' ranpool scenario $name; done
expect 0 'the trace has' ranpool scenario trace
expect 2 'small, ' ranpool size smal
expect 2 'cannot read' ranpool scenario elsewhere/small.yaml
mkdir small
expect 0 '24 carriers' ranpool scenario small
echo 'sites: 1' >small.yaml
expect 0 '# 4 carriers' ranpool scenario small.yaml
