# O1840: a lack of file descriptors is taken for wrong input

**Status:** mended

**Found by** a model that checked the clients' record on 66288b8d.

**How it showed.** A site that had no file descriptors left as it started exited with 2 and "etcd.yaml:1: bad file".

**Cause.** The readers of configuration and keys threw `InputError` whenever a file did not open.

**Fix.** On `EMFILE`, `ENFILE` or `ENOMEM` they name that cause, and the status is 3. Other errors of the disk, and the rig's own readers, are as before.

**Test.** `node_state.Shortage.AFileThatGetsNoDescriptorIsNotWrongInput`. With the fix undone, it failed for each of its five readers. It is skipped under the sanitizers.

**Cost.** None.
