# An application that is slow over every block

The problem is [T1305](bugs/T1305-very-slow-application-blanks-the-downlink.md). A call of 5 ms costs eight slots of downlink whenever it is made, so the only choice is how many such calls to make.

| Option | Result |
| --- | --- |
| Ask for the downlink from a second thread | Not tried. The library promises never to call from two threads at once |
| Only limit the sites, as T907's fix does | 23% of the downlink aired at 1 ms a block, in stretched time. The limit fills three quarters of the thread by design |
| **Hold blocks in their streams, and rest after a long call** | Over 80% airs at 1 ms and at 5 ms, in the same test |

The rest is ten times what a call takes beyond 1.1 ms, and [50 ms at most](bugs/H1622-rest-without-a-bound.md). The uplink pays, since it can wait and the downlink cannot.

- A call's length is the least of the last three. Otherwise one stall of the host would be paid for ten times over. An application that is slow only now and then is therefore not paced.
- A node with no downlink for 32 ms does not rest.
- An orphan's blocks are not held. The servers' answers about it are judged as if it had taken all that it can.
- Blocks that were acknowledged before the third slow call wait for their turns too, which can take seconds.

## Runs of shorter calls

Calls under 375 us were left to the sites' limit. But one datagram or mark hands over all of its blocks, and four calls of 250 us take two slots. A busy host made the runs longer, which failed CI.

Now a run of calls over 31 us breaks off when the next slot's downlink is due, and goes on just after it, with no rest. Blocks that are held so count as a queue for the limit, which therefore still lets quiet sites keep all of theirs.

| at 250 us a block, stretched 40 times on a busy host | the quiet site's slots aired, before the surge and in it | blocks delivered a slot |
| --- | --- | --- |
| without the break, three plays | 97% and 83%, 98% and 78%, 94% and 69% | 1.1 to 1.5 |
| with it, two plays | 96% and 97%, 98% and 95% | 1.2 to 1.3 |

Each held block costs a copy, so shorter calls are never held. Calls of 1 and 5 ms gave the same as before, side by side.
