# Losing an office, on separate machines

## The question

Can an office vanish under a surge, with its disks, its member of etcd and its upper node, and come back as new machines, while the other keeps the promises?

One machine cannot answer that. There a "lost" office shares its kernel, clock and page cache with the survivors, and its files are deleted by the test itself. Its mount of the shared storage is closed politely.

## The plan, written before the run

Five virtual machines are the fewest that answer it, since the surviving office needs two hosts for two copies.

| Hosts | Place | What runs there |
| --- | --- | --- |
| 1 | A third place | Four sites, one member of etcd, and the applications' storage on MooseFS |
| 2 | East | A server on each. One also has an upper node and a member of etcd |
| 2 | West | The same |

The sites and the applications are the outside harness's own programs, and its checker is unchanged. Two sites surge past the fronthaul's rate. West is then cut off, loses power, and is destroyed. It comes back on new machines by the manual's runbook.

The whole was first rehearsed in network namespaces, where it held.

## What it showed

A model played it twice on AMD EPYC virtual machines, about 1.2 ms apart. **Time was stretched 60 times**, so this says nothing of speed. The hosts' clocks were up to 51 ms apart. That was measured and taken out at the start, and they then drifted by up to 5.5 ms, which is 92 us of air time.

**The first run failed, and found a bug that no rehearsal could.** The receivers took only about 30 records a second for each site, even before the fault, which is [T7100](bugs/T7100-distant-storage-takes-one-record-a-look.md). The pool went on through the office's loss, but the surge left a backlog that never cleared. Two sites refused attempts for want of room for third copies, and their return to the new upper node and servers waited for the storage.
When the run was stopped, 7,039 of 33,291 acknowledged blocks had not reached a receiver, and the checker counted them as lost. By the metrics they were in the applications' logs or still held, but that was not checked block by block.

**The second run, with that mended on 752def93, kept every promise that the checker judges.** It had the same load, seed and steps.

| Air time, s | Event | What the clients saw |
| --- | --- | --- |
| 0.47 to 1.04 | Two of four sites surge past the link's rate | ACKs rose from 1,000 to 3,000 in each 0.1 s, and about 2,000 attempts were refused in each |
| 0.58 | West is cut off, loses power, and is destroyed | ACKs stayed at 3,000, and no attempt was missed. East's upper node took west's two sites after 75 ms, and about 250 downlink slots were blank |
| 1.13 | West's servers are removed by force, and its member of etcd is replaced | Nothing |
| 2.8 | West starts on two new machines, and its servers are added | 3 attempts were missed. The pairs spanned the offices again, and the two sites went back |

All 47,085 acknowledged blocks were delivered once and in order. The longest wait from an ACK was 90 ms. All 30,105 aired slots were right, and nothing paged. The checker found all 19 errors that were planted in this record. It does not judge promise 5, but only those 3 of 52,007 admitted attempts were missed.

## What it does not show

- The applications' storage stood in the third place, and no fault hit it.
- West's own record was fetched between its power loss and its destruction, since the checker needs it.
- The two runs took about 3 core-hours.
