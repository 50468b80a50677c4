# H459: errors that are normal on network file systems ended a node

**Status:** mended

**Found by** a model that read 0.7.0's code, and shown by the model that mended it.

**How it showed.** With EINVAL from a folder's sync, no `DurableApplication` started. With ESTALE from a log that a successor had removed, the node lost all of its sites in place of one. Both errors were injected. NFS itself was not run.

**Cause.** The log had its own folder sync, and took every error for a failure.

**Fix.** It uses the common folder sync. After a system error it looks at its claim first.

**Test.** `durable.Durable.WorksWhereAFolderCannotBeSynced` and `durable.Durable.LosesOnlyTheSiteWhoseFileASuccessorHasMadeStale`.
