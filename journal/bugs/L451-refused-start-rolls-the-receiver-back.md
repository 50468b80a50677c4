# L451: a start that was refused had already rolled its Receiver back

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** `receive_file` started once before its log's volume was mounted, and exited with 4. It had emptied its file by then. The next start padded the file with zeros.

**Cause.** The log called `restore` as it was opened, before the pool could ask the store whether it was the latest.

**Fix.** The log calls nothing until `Application::resume`. The example also no longer cuts its file short before the last block. See [when a Receiver is called](../receiver-calls.md).

**Test.** `faults.receiver_is_not_rolled_back_by_a_start_without_its_log` and `durable.Durable.CallsNoReceiverInAStartThatIsRefusedAndKeepsItsRecords`.

**Cost.** A start writes its log once more, up to `checkpoint_bytes`.
