# Packets as a network carries them

**Problem.** 0.1.0's capacity needed loopback bundles of up to 64 kB for many sites at once, which no network card gives. Between
machines it needed IP fragments and two kernel settings, and without the switch emulator a site sent twice what admission charged. The rig
cost twice what the pool did, and fell behind first.

## How a packet finds its shard

| option | |
| --- | --- |
| a UDP port for each shard | every address book and firewall rule would change, and 0.1.0's folders give servers neighbouring ports |
| `SO_REUSEPORT` with the kernel's hash | a site's shard would depend on its source port |
| **`SO_REUSEPORT` with a six-step filter on one byte of the envelope** | one address for a server, no privilege |

With `SO_REUSEPORT` a second life could bind beside the first, which is how a node knew that it was already running. So the first socket binds
without the option and sets it afterwards. Multicast ignores the filter, since every socket gets a clone, so there a shard does have its own port.

## Long datagrams

Limiting every office datagram to the MTU would have meant splitting blocks in each message that carries one, and packets of unequal size, which GSO
cannot take. Pieces are cut below the nodes instead, all of one size, so a datagram is still one system call and one keyed check. They cost 48 bytes a
packet and one copy at the receiver. The simulator does not model them: it loses a datagram as often whatever its size.

The first version refused to start wherever a route took less than `fronthaul.mtu`. That broke a container with a small loopback, and an office with
smaller frames than its fronthaul, both of which had worked by fragments. Pieces now follow the smallest route, and only a site refuses.

## DPDK over memif

| who is the other end | |
| --- | --- |
| DPDK in the switch | two more copies of every frame. A killed switch disconnects every server, which tells them of a death, and the driver unmaps the region on a disconnection with no lock against a polling thread |
| a mesh between servers | a server would see its partner's link go down, and a real one has one NIC |
| **the launcher, as memif's client** | it outlives every node, and the client owns the memory. So the region is fixed for the run, and a descriptor can point anywhere in it |

That last point made the switch nearly free: sites write their frames in the region, and it forwards 16-byte descriptors. The client's side of the
protocol is about 100 lines. Both ring positions are in the shared memory, so the switch has no state to lose.

Nothing counts references to a frame. That would be an atomic operation between cores for each receiver, and a killed receiver would never
give its frames back. A sender just overwrites them about 20 MB later. A receiver copies before it checks, so a late one sees loss and never a wrong answer.

**Wrong guess.** Between two processes with the payload unread, memif had measured 0.1 to 0.5 us a frame, which suggested 0.5 us a carrier-slot. In
a run the driver took 2.8 to 3.5: it copies every frame, the standby's too, and every line comes from another core or from memory. A NIC would do that by DMA.
memif's zero-copy mode would move the copy to the switch, as a NIC's, but needs the server to be the client. It [has since taken this design's place](zero-copy.md).

| tried on the wire | memif in the servers | copying in the sites | |
| --- | --- | --- | --- |
| 4 kB pages | 3.48, 2.78 | 2.30, 2.52 | |
| **huge pages, by `MADV_COLLAPSE`** | 2.42, 2.46 | 1.94, 1.92 | the mappings had to be aligned by leaving a gap for them |
| and the writer prefetches 16 kB ahead | 2.12, 2.26 | 1.82, 2.07 | within the noise; dropped |

Microseconds a carrier-slot by `perf`, two runs each of 16 sites with time stretched 6 times, on a busy 32-vCPU virtual machine.

The sites now write frames with non-temporal stores. In four pairs of runs at 90 sites (time stretched 4 times) that made the servers 1 to 12% cheaper, and the
sites no cheaper, though they were what it was meant for. The same for the samples that a radio unit keeps gained nothing, and was dropped.

Playing the fault tests over DPDK found a fault in the launcher. It counted lives by spawns, and DPDK starts slowly enough that a server was killed
before it had begun one. The launcher then waited for ever.

## What it gained

Busy microseconds a carrier-slot at 90 sites, seeds 71 to 73, run in turn on a 32-vCPU EPYC virtual machine without AVX-512. Time was stretched 4 times, and 6 without
bundles, because that machine did not hold even 48 carriers at true time with any version. The servers had a shard for each core.

| | servers | sites | switch | upper nodes | the rig in all |
| --- | --- | --- | --- | --- | --- |
| 0.1.0, bundled | 40.0, 36.9, 33.8 | 22.9, 21.3, 18.9 | 12.9, 13.2, 11.6 | 5.6, 5.7, 4.1 | 41.5, 40.1, 34.5 |
| DPDK over memif | 38.2, 28.8, 31.1 | 19.0, 14.3, 13.2 | 2.1, 1.8, 2.1 | 4.5, 3.8, 3.5 | 25.6, 19.9, 18.8 |
| UDP, bundled | 46.6, 34.8, 41.8 | 18.7, 12.0, 14.5 | 9.6, 7.9, 9.2 | 6.6, 4.7, 5.8 | 34.9, 24.6, 29.5 |
| UDP, real packets | 49.8, 39.5, 44.5 | 18.1, 12.8, 14.6 | 15.7, 14.0, 14.0 | 6.8, 4.6, 5.7 | 40.6, 31.3, 34.3 |

The aims were a rig three times cheaper, and a pool 1.4 times cheaper on real UDP packets and twice on DPDK. **All three were missed.** With DPDK the switch is 5 to 7 times cheaper,
the rig 1.6 to 2.0 times and the pool 1.05 to 1.3. Real UDP packets cost the pool more than 0.1.0's bundles did, so bundles remain the default on loopback.

A server sends 1.5 datagrams a carrier-slot and gets 1.9, and the kernel charges by the packet. Shards made that worse, since each has its own partner, upper nodes
and rounds. The way to cheaper UDP is fewer datagrams, not a cheaper call.

The sites are what is left of the rig, and have no large part. By `perf` on a busy Zen 5 machine, of 14 us a carrier-slot:

| us | |
| --- | --- |
| 2.7 | copying frames to and from the wire, and their keyed check |
| 2.1 | encoding, noise, modulation and compression |
| about 2 | the runtime: finding the next site, and reading the clock. It now keeps the sites' due times in one array, and reads the clock less often |
| 1.5 | keeping the third copy, and the arena |
| 1.6 | parsing and gathering the downlink, and the gate |
| 0.8 | digests |
| 1.0 | HARQ and traffic |

The rest is in parts of under 0.15 us. Drawing noise from a table would have saved 0.7, and the noise would no longer have been fresh.

## Without multicast

Across namespaces, with a 1 Gbit/s link and more load than fits, the sites' interfaces carried 120% of the link when admission charged one copy, and
62% when it charged both (`tests/namespaces`, time stretched 25 times; the run includes 60 ms after the traffic ends).

## The exact rules in 0.7.0

Nothing is IP-fragmented. Fronthaul datagrams fit `fronthaul.mtu`. Inside the office, messages share datagrams of up to 60,000 bytes, which travel in *pieces* that fit (`live/pieces.h`). A lost piece loses its datagram. What a router says of a path's MTU is ignored.

A larger block, or a carrier's larger downlink slot, gets a *long* datagram of its own. A block may have 262,144 bytes, where NR's largest has 159,749.
One parity piece follows for each 16 pieces, and stands in for any one of them. So where 1% of packets are lost at random, a block of 150 kB arrives at the first try 92 times in 100 with an MTU of 1500, and 99 times with 9000.

A holder reminds the upper node of each unconfirmed block, and sends it again only if that node lacks it. Such repeats go a packet or a block at a time, take at most half of `pool.port_gbps`, and slow down while they are lost. An upper node's downlink takes at most three fifths of its port.

### UDP

The kernel charges mostly by the packet, so full packets for one shard cross it together as a *train*, by GSO and GRO. Leave those offloads on. On the wire they are ordinary packets.
A train's packets must be of one size, so a datagram that comes within 96 bytes of filling its packet is padded. Its first byte is then `0x13` in place of `0x11`, and the packet's last byte counts the padding.
