# H902: nodes keep a dead connection to etcd, or an old `ca_file`

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** etcd came back on another host under its name, and nodes followed no map for 942 s. After a change of etcd's authority they followed none either, and the log named only the restart.

**Cause.** Over https libcurl speaks HTTP/2, where a time-out ends a stream and leaves the connection. It also keeps `ca_file` for 24 hours, and a name's address for 60 s. The follower logged only a spell's first cause.

**Fix.** A request that gets no reply drops all that libcurl has kept. Each distinct cause of a spell is logged once.

**Test.** `faults.etcd_over_https_comes_back_on_another_host`, `membership.SecureEtcd.ANewAuthorityIsRead` and `TurnsTest.EachCauseOfOneSpellOfTroubleIsLogged`.

**Rejected on paper.** HTTP/1.1 closes a connection at a time-out. But every watch ends by one, so each node would make a TLS handshake a second.
