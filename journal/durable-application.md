# The application keeps a ledger, and the library keeps it for most programs

## The problem

In 0.6.0 every program had to save cursors, cursors of users that were set aside and a record of the map, each by its own rule of order. `receive_file` needed 236 lines for that, and had itself got a rule wrong once. The [ledger](ledger.md) asks for one rule instead, that a call and its entry are saved together, but adds another: a claim must stop an earlier process.

## The log

`DurableApplication` appends each call with its entry as one frame, syncs, and only then gives the record to the program. The program's own files then need a sync only at a checkpoint. The cost is that each block is written twice, once to the log and once by the program.

| question | options | chosen |
| --- | --- | --- |
| How is an earlier process stopped? | `flock` around each write: a paused holder blocks its successor for ever, which is the very case that claims are for. A token that is read before each write: the successor can read the log between that check and the write. Numbered claims, checked after each sync | The last. The successor makes its claim before it reads, and the old one looks after it has written, so one of them always sees the other. It costs three listings of a folder of two files for each batch |
| How is a restore seen? | Inode numbers or file times, which a copy in place keeps or fakes. Reading the last seal back through the file's name | The seal. It is salted for each file and offset, so no backup has it |
| How is a torn tail told from damage? | Stop at the first bad frame, as the spool does: that drops synced blocks in silence. Refuse any bad frame: a power cut then needs an operator. Refuse if any good frame follows: a torn batch can have holes | Each frame says how much was synced when it was written, and a seal follows each sync. A bad frame is damage only if a later one vouches for it |
| Does the program inherit or compose? | A base class whose thread calls `take` races with the derived class's destructor | A separate `Receiver` |

Two things cannot be seen in the log. A file that is cut at a frame's edge reads as a shorter log, and damage to the last batch reads as a torn tail if a power cut also took its seal. The pool then finds a ledger that has gone back, and pages.

The tests kill a writer 60 times, claim the folder under a running writer 40 times, tear the last batch at every 61st byte, and change each synced byte in turn. `fuzz_durable_log` ran 27,794 inputs under ASan and UBSan, with no finding. Nothing was tried on a network file system, or with a real power cut. Its throughput has not been measured.

## The reference application

`ranpool upper` keeps no blocks, so it writes all of its entries over the older of two files at each sync. It claims by numbered files too, which closes W47. The first version wrote a page as its claim, and so could not restart on a full disk, which 0.6.0 could. Now the claim is only a name, and the older of the last claimant's files is removed to make room.

## What the checker is told

A reboot takes an application's latest calls back, and the checker must know which. In 0.6.0 the history had each place's cursor at each start. An entry is opaque, several generations of a place are open at once, and no cursor covers a recovered block.

- Decoding the entries in the recorder would have made the checker trust the code that it checks.
- Keeping the unsynced calls in the node's state fails when that state is lost, which is when it is needed.
- So each recorded call carries a digest of the site's whole ledger after it, and each start records the digest that it finds. The checker takes back the calls since the ledger was last like that. This works for any application and any depth of restore, and costs 9 bytes for each delivery.

The first version took calls back at every start. A start on the wrong storage, which the pool refuses, then made the right storage look like a ledger that the history had never seen. Now a life that makes no call takes nothing back, unless it is the last.

If a host loses the end of its history, the ledger that it finds is not in the history. The checker then counts each user's blocks up to its next call as unverified, if they were acknowledged before that loss. In 0.6.0 the cursor gave the exact limit, so for a user with no further call this is less strict.

## Found on the way

- The epoch in a 0.6.0 checkpoint is big-endian, and the cursors beside it are not. The import was wrong about that until it was tried on a file that 0.6.0 had written, which is now in `tests/released`.
- Under `ranpool run --outside`, a program with an empty log was silent until the run ended, where 0.6.0 refused it at once. It now exits with 4, as it does by hand. Such a run has no epoch, so an earlier run's log was accepted too. The first life now requires empty ledgers.
- A server whose disk was emptied says that it cannot read all of its spool, until its operator removes `NODE.spools`. If all servers say so, a rebooted site's users wait for that. The audit's drill passed on 0.6.0 without that step, and now takes it.
