#!/usr/bin/env bash
# Stands in for the program while page.sh runs a page. SHORTEN holds the options to add, or "auto".
# shellcheck disable=SC2154 # prefix is exported by common.sh
set -euo pipefail

arguments=("$@")
# Replaces an option's value, since only --set may be repeated.
set_option() {
  local at
  for at in "${!arguments[@]}"; do
    [[ ${arguments[at]} != "$1" ]] || { arguments[at + 1]=$2 && return; }
  done
  arguments+=("$1" "$2")
}

# Events that were given with --set may lie beyond a shorter run's end.
shorten_to() { [[ ${arguments[*]} == *at_s* ]] || arguments+=(--set "duration_s=$1"); }

if [[ " $* " == *" --help "* ]]; then
  :
elif [[ $SHORTEN != auto ]]; then
  read -ra added <<<"$SHORTEN"
  [[ ! ${1:-} =~ ^(run|simulate|size|search|capacity)$ ]] || arguments+=("${added[@]}")
else
  case ${1:-} in
    run)
      shorten_to 0.03
      arguments+=(--set pool.cores_per_server=2)
      sites=$("$prefix/bin/ranpool" scenario "$2" | awk '/^sites:/ { print $2 }')
      ((sites <= 12)) || arguments+=(--set sites=12 --set pool.servers=4 --set 'events=[]')
      ;;
    simulate) shorten_to 0.03 ;;
    # Shorter runs of so few sites are decided by the 2 ms for which a crash refuses uplink.
    size) arguments+=(--runs 2 --seconds 1 --set sites=3 --set traffic.small_share=1) ;;
    capacity)
      shorten_to 0.02
      arguments+=(--simulated --set sites=4 --set pool.cores_per_server=1 --set simulation.phy=modelled)
      ;;
    search) [[ $* == *planted_bug* ]] || set_option --schedules 20 ;;
  esac
fi
# A page expects status 0, which one late slot of a short run turns into 1. So time is stretched until the
# host can stall for about 0.2 s.
if [[ ${1:-} == run && " $* " != *" --help "* ]]; then
  [[ " ${arguments[*]} " == *" duration_s=0.03 "* ]] && scale=200 || scale=100
  arguments+=(--set "time_scale=$scale")
fi
exec "$prefix/bin/ranpool" "${arguments[@]}"
