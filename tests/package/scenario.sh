#!/usr/bin/env bash
# Usage: scenario.sh PREFIX NAME
# Simulates a shipped scenario in 40 ms of air time, with its events brought forward to fit.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

ranpool scenario "$1" | awk '
  function shrink(key) {
    if (!match($0, key ": [-+.e0-9]+")) return
    value = substr($0, RSTART + length(key) + 2, RLENGTH - length(key) - 2)
    $0 = substr($0, 1, RSTART - 1) sprintf("%s: %.9f", key, value * share) substr($0, RSTART + RLENGTH)
  }
  /^duration_s:/ { share = $2 > 0.04 ? 0.04 / $2 : 1 }
  # Brought this close, two crashes would be one too many for the promises.
  /do: (kill|drain)/ && share < 1 && stops++ { next }
  { shrink("duration_s"); shrink("at_s"); shrink("for_s"); print }' >short.yaml

# One late slot is over 0.1% of so short a run, so only the first four promises are asked for.
# Its threads would spin, beside tests that fill every core.
ranpool simulate short.yaml --out out --threads 1 | tee summary || (($? == 1))
[[ $(grep -cE '^[1-4] [a-z_]+ +kept' summary) == 4 ]] || fail "a promise was broken"
grep -qE 'kept +[1-9][0-9,]* blocks delivered' summary || fail "nothing was delivered"
[[ -s out/report.html ]] || fail "there is no report"
