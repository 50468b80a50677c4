#!/usr/bin/env bash
# Programs built against the installed package alone, in a live pool. docs/library.md has the plain cases.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

cmake -S "$prefix/share/ranpool/examples" -B examples -G Ninja -DCMAKE_BUILD_TYPE=Release >/dev/null
cmake --build examples --parallel 2
seq 1 20000 >sent
receive=examples/receive_file

expect 2 'expected server-N or upper-N' ranpool run outside --out no --outside site-0
expect 2 'has no upper-1' ranpool run outside --out no --outside upper-1
expect 2 'could stop it' ranpool run outside --out no --outside server-0
expect 2 'there is no file' ranpool run outside --out no --set traffic.file=missing
expect 2 'numbered 0 to 191' ranpool run outside --out no --set traffic.file=sent --set traffic.file_user=192

# While the file is on its way a server, the sender's site and the receiver (twice) all crash. The folder's
# path is longer than a socket's address can be. Time is stretched, so that the run outlasts the receivers' syncs,
# and a stall of the host makes no slot late.
pool=$(printf 'pool%.0s' {1..30})
ranpool run outside --out "$pool" --outside upper-0 --set traffic.file=sent --set duration_s=0.6 --set time_scale=200 \
  --set 'events.1={at_s: 0.06, do: kill, node: site-0, for_s: 0.02}' >summary &
run=$!
expect 137 'starting at byte 0' $receive "$pool" received 20000
expect 4 'ranpool pool adopt' $receive "$pool" forgetful
expect 2 'was not started with --outside server-1' examples/own_decoder "$pool" 1 8
expect 137 'starting at byte 0' $receive "$pool" received 60000
$receive "$pool" received 2>log &
receiver=$!
until (($(stat -c %s received) > 70000)); do kill -0 $receiver && sleep 0.05; done
expect 2 'another program is attached' $receive "$pool" second
wait $receiver || fail "$(cat log)"
# The second life made a checkpoint of all that the first had logged.
grep -q 'starting at byte 2' log || fail "$(cat log)"
wait $run || fail "$(cat summary)"
cmp sent received
grep -E '^4 downlink +kept +[1-9]' summary || fail "nothing was aired: $(cat summary)"
servers=$(ranpool history "$pool" --user 0 | grep -oP '"server":"\Kserver-[0-9]' | uniq | xargs)
[[ $servers == server-0\ server-[12]* ]] || fail "the sender did not fail over from server-0: $servers"
expect 2 'the run is over' $receive "$pool" received

# The same crashes at true time, where every thread can have a core. A busy host may break only promise 5. It also
# makes the file take any time, so these nodes are started by hand, and run until it has come.
if (($(nproc) >= 12)); then
  ranpool configure outside --out true-time --set 'events=[]' --set traffic.file=sent --set duration_s=3600 \
    --set time_scale=1 --no-switch --first-port 23120 --start-in 1
  declare -A pid
  start() { ranpool "${1%-*}" true-time "${1#*-}" 2>>true-time.log & pid[$1]=$!; }
  # stop SIGNAL NODE...
  stop() {
    for node in "${@:2}"; do kill "-$1" "${pid[$node]}"; done
    for node in "${@:2}"; do wait "${pid[$node]}" || true; done
  }
  for node in server-{0,1,2} site-{0,1,2}; do start "$node"; done
  ranpool pool init true-time --wait 200 &
  expect 137 'starting at byte 0' $receive true-time quickly 20000
  $receive true-time quickly 2>log &
  receiver=$!
  for crashed in server-0 site-0; do stop KILL $crashed && start $crashed; done
  until cmp -s sent quickly; do kill -0 $receiver && sleep 0.05; done
  ranpool pool drain true-time site-{0,1,2} --wait 200
  stop TERM site-{0,1,2}
  kill $receiver
  wait $receiver || (($? == 143)) || fail "$(cat log)"
  stop TERM server-{0,1,2}
  ranpool gather true-time --out gathered
  ranpool check gathered >summary || (($? == 1)) || fail "$(cat summary)"
  (($(grep -cE '^[1-4] \w+ +kept' summary) == 4)) || fail "$(cat summary)"
fi

# State from another run is refused, and a program ends with its run even if that is killed.
ranpool run outside --out again --outside upper-0 --set traffic.file=sent --set duration_s=60 >/dev/null &
run=$!
expect 2 'is from another run' $receive again received
$receive again fresh 2>log &
receiver=$!
until [[ -s fresh ]]; do kill -0 $receiver && sleep 0.05; done
kill -KILL $run
wait $receiver || (($? == 1))

# The same program among nodes that are started by hand.
seq 1 1000 >short
ranpool configure outside --out by-hand --set 'events=[]' --set sites=1 --set time_scale=40 --set traffic.file=short \
  --no-switch --first-port 23100 --start-in 1
for server in 0 1 2; do ranpool server by-hand $server & done
ranpool site by-hand 0 &
ranpool pool init by-hand --wait 200 &
expect 137 'starting at byte 0' $receive by-hand by-hand.out 2000
$receive by-hand by-hand.out &
until cmp -s short by-hand.out; do kill -0 $! && sleep 0.05; done
