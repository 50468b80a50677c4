# Changing a file that hosts share

## The problem

The map's file needs a compare and swap between hosts. 0.7.0 locked the folder, which shuts out only its own host ([W900](bugs/W900-shared-folder-loses-changes.md)).

## The options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Lock a regular file | A mount with `nolock` or `local_lock`, or a FUSE file system with no locks, grants it to every host, and no call tells. A dead host's lock lasts for its lease, and a takeover would wait for that. A paused host's lock lapses, and it then renames over newer changes |
| Make a lock file with `O_EXCL` | Somebody must break a dead holder's, and a paused holder looks the same |
| One file for each version, made with `link` | It is correct. But it is a new format, and operators who copy or restore `pool-map.json` would have to learn it |
| **Remove the other drafts** | It keeps the format, and waits for nobody |

## The rule

1. Write and sync a draft under a random name.
2. List the folder, and remove every other draft of this file.
3. Read the file. Stop if it is no longer the expected one.
4. Rename the draft into place. If it has gone, begin again.

Take two writers whose renames both succeed, A's first. If A's draft existed when B listed, then A had renamed it before B could remove it, so B's step 3 read A's text. If A made its draft later than that, then B's draft was there when A listed, and A removed it before its own rename. So B's rename failed, which is a contradiction.

The rule needs three things of the file system. A rename is atomic. A listing shows files that were made before it began. An open finds the file that was renamed before it. NFS gives the last two by its close-to-open rule, since the store opens the folder before each. A writer whose own draft is missing from 100 listings running gives up, and says so. A cache of other hosts' names cannot be seen from one host, so the manual asks for none.

Two writers can remove each other's drafts. Both then wait for a random few milliseconds.

## What was run

On bindfs, with a mount for each host, 150 pairs of racing commands and 12 first starts of 10 nodes all came out right. NFS and SMB were not run.
