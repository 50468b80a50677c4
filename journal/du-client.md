# The client for a DU

**Problem.** `fapi::Site` needs a MAC that was written for it. It is called on the pool's thread, numbers its own blocks in places, and gets its bytes in another process. A real DU has its own threads, RNTIs and HARQ processes, and wants each block with its CRC indication. A model's throw-away shim between OCUDU and 0.6.0 had shown what is needed.

**Decision.** The client is an ordinary `fapi::Site` and `upper::Sender`, run by `Pool::run_site` and `run_upper` on two threads. What a real MAC or radio needs was added to `fapi::Site`, so the marks, the rules for PDUs and the third copy exist once. A third thread gives the answers, by the pool's clock, so a node that is dead, stalled or not yet started holds none up.

Options without numbers below were reasoned about, and not built.

## Places

| option | verdict |
| --- | --- |
| a place for each UE | A block would wait for the retransmission of an earlier one, and miss its own answer |
| a place for each HARQ process | 16 places a UE, and the client would have to learn when a UE leaves |
| **a place for each open block** | Chosen. Nothing is set up or released. Places are taken in turn, so the gap of a block that was given up has usually been passed before its place is used again |

## The bytes

A pass is given with the bytes, which the upper node has only after the site has reported its mark. That takes up to a tick, so the answer is due 1 ms after the pool's deadline: 0.75 ms for the bytes, and the rest for the thread to wake.
If they come later, the answer is `kMissed`, and they answer the retransmission with no further work. That cache caused [W222](bugs/W222-retransmission-gets-the-last-block.md).

Sending the bytes with the verdict would save the tick. It would also be a second way to deliver a block, with its own failover.

## The ledger

The DU has no use for stored blocks, but an upper node needs its ledger. One in memory would be stale at every restart, and need `adopt`. A mapped file would be torn by a power cut. So it is `DurableApplication`'s log, with `take_at_once` and no bytes. The cost is that a stalled disk ends in refusals.

## A radio that lags

A real radio has a symbol 25 to 500 us after it ends. A setting for that lag would shift every window of the servers. The site instead asks `has_samples` once a symbol, and sends what is ready. The rest follows in a further stream, so a PDU whose samples never come holds up no other. Late samples go unpaced, which would matter only if many sites lagged by a whole window.
On the virtual clock, with the default deadline of 2 ms and a decoding time of 20 us, samples that are 1.2 ms late still pass.

## Slot order

A failure is final only at its deadline, since the other server may still pass the block. So a later slot's pass has to wait, for up to 1.5 ms. `fapi::Site` orders each UE's indications, which is what OAI's MAC assumes. The client orders each cell's.

The first version took the ACK at once and held back only the indication. A block could then be delivered on an ACK that a crash kept from its MAC, and a stall could make the pass late. Now the site takes the ACK only when the MAC may be told.

## SINR and timing offset

An ACK comes from the second holder, which has not seen the samples. Putting both figures into every verdict would make every copy and verdict longer, for sites that do not want them. So a site asks in its plan, and the decoding server sends a message of its own.
The offset is the phase ramp that the receiver already takes out, so it costs nothing. It is 0 where the receiver finds the channel flat. The tests hold it to 150 ns on 8 PRBs and to 20 ns on 273, and the SINR to 2 dB, each on a channel with one path.

## More than four transmissions

A real MAC may well send a block five times. The fifth started afresh, and so was decoded alone, when it needs the others most. Combining five would change the wire form, the third copy and the receiver's memory.
The fifth to eighth now each take the fourth's place, which the third copy's decoder already tries. The ninth starts afresh, in case the soft state is wrong. A block that needs the energy of five transmissions still fails.

## Msg3

It is planned as a block that has waited as long as any can, which every stage of admission already puts first. That needs no new field. On the virtual clock, with a site's link that refuses over 100 of 300 other PDUs, all 60 Msg3s pass.

## Tests

`tests/du` has the deadlines and the exact bits, on a virtual clock. `tests/faults/test_du.py` plays the example on real processes.
Its overload was first a decoder that spins. On a busy host that made servers miss their heartbeats, and 6,526 PUSCHs were missed for 711 refused, so it tested the host. A thin link gives refusals on any host.

Three earlier probes of `fapi::Site`, written by a model, now hold on real processes with time stretched 60 times:

| probe | result |
| --- | --- |
| a radio that has only the symbols that have ended | 20 of 20 blocks delivered |
| a MAC that takes an overtaken PDU as failed | 100 of 100 delivered, where 0.6.0 gave up 10 |
| a retransmission after 50 ms that must be combined | 16 of 16 delivered |
