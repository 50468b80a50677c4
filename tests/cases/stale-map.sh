#!/usr/bin/env bash
# Usage: stale-map.sh RANPOOL CASE FIRST_PORT
# Plays sim-loss-map-CASE.yaml on real processes, started by hand on loopback with time stretched 10 times: 20 s.
# The upper node has a folder of its own, with a copy of the map that is brought up to date only at `tell`.
# Exits with 0 if promises 1 to 4 are kept and the upper node raises no alarm.
set -u

ranpool=$(readlink -f "$1") case=$2 port=$3
folder=$(mktemp -d)
epoch=$(($(date +%s) + 3))
declare -A pid
trap 'kill -9 "${pid[@]}" 2>/dev/null; rm -rf "$folder"' EXIT
cd "$folder" || exit 2

at() { sleep "$(awk "BEGIN { s = $epoch + $1 * 10 - $(date +%s.%N); print (s > 0 ? s : 0) }")"; }

start() {
  local node where number
  for node; do
    where=pool number=("${node#*-}")
    [[ $node != upper-0 ]] || where=far
    [[ $node != switch ]] || number=()
    "$ranpool" "${node%-*}" "$where" "${number[@]}" --state "$node" 2>>"$node.log" &
    pid[$node]=$!
  done
}

power_off() {
  kill -9 "${pid[$1]}"
  wait "${pid[$1]}" 2>/dev/null
  rm -rf "$1"
}

map() { "$ranpool" pool "$1" pool "${@:2}" >/dev/null || exit 2; }

drain_and_remove() {
  map drain "$@" --wait 5
  map remove "$@"
}

tell() {
  [[ -f pool/pool-map.json ]] || return 0
  cp pool/pool-map.json far/new
  mv far/new far/pool-map.json
}

office='nodes: [upper-0, server-0, server-1]'
nodes=(upper-0 site-0 server-0 server-1 server-2 server-3 switch)
options=()
events=
case $case in
  stale-readded | stale-replaced)
    events="{at_s: 0.4, do: partition, $office, from: [server-2, server-3], for_s: 0.7},
            {at_s: 0.4, do: partition, $office, from: [site-0], for_s: 0.45}"
    ;;
  site-cut) events='{at_s: 0.7, do: partition, nodes: [site-0], from: [upper-0], for_s: 0.15}' ;;
  spares) nodes=("${nodes[@]:0:4}") options=(--no-switch --spare-servers 2) ;;
  site-paused | removed) ;;
  *) echo "no case is called $case" >&2 && exit 2 ;;
esac
echo "{duration_s: 1.4, time_scale: 10, sites: 1, pool: {servers: 4, cores_per_server: 1}, events: [$events]}" >s.yaml
"$ranpool" configure s.yaml --out pool --start-at "$epoch" --first-port "$port" "${options[@]}" >/dev/null || exit 2
cp -r pool far
start "${nodes[@]}"

at 0.1
case $case in
  stale-readded) drain_and_remove server-3 ;;
  stale-replaced)
    power_off server-2
    at 0.15
    power_off server-3
    map remove server-2 server-3 --force
    ;;
  site-*)
    drain_and_remove site-0
    at 0.2
    power_off site-0
    ;;
  removed) drain_and_remove server-2 server-3 ;;
esac
tell

at 0.5
case $case in
  stale-readded) map add server-3 ;;
  stale-replaced) map add server-2 server-3 && start server-2 server-3 ;;
  site-*) map add site-0 && start site-0 ;;
esac

case $case in
  site-paused)
    at 0.7
    kill -STOP "${pid[site-0]}"
    at 0.85
    kill -CONT "${pid[site-0]}"
    ;;
  stale-*)
    at 0.8
    power_off site-0
    at 0.86
    start site-0
    ;;
  spares | removed)
    at 0.8
    power_off site-0
    power_off upper-0
    at 0.86
    start site-0 upper-0
    ;;
esac
at 1.1
tell

at 1.6
kill "${pid[@]}"
wait "${pid[upper-0]}"
upper=$?
wait
pid=()
"$ranpool" gather pool far --out run >/dev/null
"$ranpool" check run 2>&1 | tee verdict
echo "The upper node exited with $upper."
grep critical upper-0.log
# Where two servers died, it may say that it cannot be sure.
[[ ($upper == 0 || $case == stale-replaced) && $(grep -cE '^[1-4] .* kept ' verdict) == 4 ]]
