# When a Receiver is called

## The problem

In 0.7.0 a log was replayed as it was opened, and its claim was checked once for a batch. So a refused start rolled the program back ([L451](bugs/L451-refused-start-rolls-the-receiver-back.md)), a late reader replayed records that its successor never had ([L453](bugs/L453-late-reader-numbers-other-records.md)), and a replaced node went on with its batch ([L454](bugs/L454-replaced-receiver-takes-its-batch.md)).

## The pool's word comes first

The pool learns that a log is the latest by saving a note in it. So the log must take notes before it may call the Receiver, and it cannot get a checkpoint for a new file. At first it copied the old frames into its own file. That needed room for two logs, so it now names the old file ([H801](bugs/H801-start-needs-room-for-a-second-log.md)).

Waiting for the first record needs no new call. But an idle site's records would never be replayed, and a Receiver that cannot restore would fail only after its node had taken the site. So there is `Application::resume`. A first record still counts as that word, for a program that wraps `DurableApplication` and passes on only 0.7.0's calls.

## What is replayed is written first

Checking the claim after the read is not enough. Let B read a log, and pause before it renames its own. Its predecessor's last batch lands. C reads that too, checks its claim and replays it. B's rename lands, C dies, and D starts from B's shorter log. The copy closes that, since it is checked after its rename.

## A lease for each call

| option | verdict |
| --- | --- |
| Check the claim before each record | A listing and a read for each block, which on NFS are round trips |
| Check by time alone | A node that is woken within that time calls beside its successor |
| Check every 5 ms, and let a successor wait 5 ms after its claim | Chosen. The wait overlaps the successor's syncs |

The clock is `CLOCK_BOOTTIME`. A virtual machine that is paused with that clock frozen can still begin calls for the rest of its 5 ms. Those repeat its successor's records, since each batch is followed by a look at the claim that no lease spares. So [a Receiver fences by number](what-no-pool-can-tell.md#a-machine-that-is-paused-with-all-its-clocks). None of these costs was measured.
