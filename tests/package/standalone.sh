#!/usr/bin/env bash
# A pool with no scenario and no rig: one's own site plays recorded IQ, and one's own application gets the file,
# though the site's owner is killed on the way.
# shellcheck source=tests/package/common.sh
source "$(dirname "$0")/common.sh"

symbols=$(nm --demangle "$prefix"/lib*/libranpool.a 2>/dev/null)
[[ $symbols == *ranpool::Pool::run_site* && $symbols != *ranpool::rig::* ]] || fail "the library has some of the rig"
cmake -S "$prefix/share/ranpool/examples" -B examples -G Ninja -DCMAKE_BUILD_TYPE=Release >/dev/null
cmake --build examples --parallel 2 --target record_iq play_iq receive_file

mkdir pool
cp "$prefix/share/ranpool/examples/pool.yaml" pool
ranpool keygen --out pool/node-keys --sites 1
cat >pool/network.yaml <<END
epoch_ns: $(date -d '4 seconds' +%s%N)
time_scale: 20
nodes: {server-0: localhost:23200, server-1: localhost:23201, server-2: localhost:23202, site-0: localhost:23203, upper-0: localhost:23204}
END
expect 2 "is the rig's" ranpool site pool 0
seq 1 100000 >sent
examples/record_iq pool sent sent.iq

ranpool server pool 0 &
owner=$!
for server in 1 2; do ranpool server pool $server & done
examples/receive_file pool received &
ranpool pool init pool --wait 200
examples/play_iq pool sent.iq 2>log &
site=$!
until [[ -s received ]] && (($(stat -c %s received) > 100000)); do kill -0 $site && sleep 0.05; done
kill -KILL $owner
cmp -s sent received && fail "the file was whole before the crash"
wait $site || fail "$(cat log)"
cmp sent received
grep -E '[1-9][0-9]* downlink slots aired' log || fail "$(cat log)"
grep -q '"pair_changes":[1-9]' pool/facts/site-0.*.json || fail "the site did not fail over"
