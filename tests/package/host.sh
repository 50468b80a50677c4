#!/usr/bin/env bash
# What a host gets besides the program: units that call it rightly, their user, and the runbook's kernel settings.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

for name in server@ site@ upper@ switch; do
  unit=$prefix/lib/systemd/system/ranpool-$name.service
  expect 0 "ranpool ${name%@} " grep '^ExecStart=' "$unit"
  sed -n 's/^ExecStart=//p' "$unit" | check_options
  expect 0 "u $(sed -n 's/^User=//p' "$unit") " cat "$prefix/lib/sysusers.d/ranpool.conf"
done

shipped=$(sed '/^#/d; /^$/d; s/ = /=/' "$prefix/lib/sysctl.d/60-ranpool.conf" | sort)
advised=$(grep -oP '\bnet\.[\w.]+=\d+' "$prefix/share/doc/ranpool/docs/transports.md" | sort -u)
[[ $shipped == "$advised" ]] || fail "60-ranpool.conf sets"$'\n'"$shipped"$'\n'"but the runbook says"$'\n'"$advised"
