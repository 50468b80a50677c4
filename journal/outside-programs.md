# Letting an outside program into a run

## How it attaches

`ranpool run` gives its children three open files: shared memory, keys and a bound socket. None has a name, so keys never
touch a disk and nothing is left behind. A program that `run` did not start has none of them.

| option | for | against |
| --- | --- | --- |
| `run` starts the program itself | least code; `kill` events work on it | it is not attaching: no debugger, no restart of its own |
| Write keys and memory to the folder, as `configure` does | exists already | keys on disk; the port is free while the program is down; two copies can run at once |
| Links to `/proc/PID/fd` | keys stay off the disk | sockets cannot be opened that way; after a SIGKILL the links point into whichever process gets that PID |
| A Unix socket that passes the descriptors | the same three as a child; either side's death closes the connection | about 130 lines; `run` answers only every 10 ms of air time |

Only the last was built; the others were weighed on paper. It serves servers too, which is how a decoder is plugged in: no
plug-in ABI, and the checker judges that decoder like ours.

## Checking a run that has one

**Uplink.** The history and the program's cursor cannot change in one step. Delivering first would leave a block unrecorded
after a crash in between, and the checker would call it lost. So the library records first, and does not record the repeat.
That leaves the saved cursor equal to the recorded one or one behind. Anything else is stale or unsaved state, which would
skip blocks in silence or stall a user, so it is an error at the start.

**Downlink.** The history held a seed for each block, and foreign bytes have none. Leaving those carriers out would have left
promise 4 unchecked for the one kind of user who has real data. Storing the bytes would add 10 MB a second for each carrier
at the default load, where its upper node's history is 0.1 MB. The library encodes each block and records the digest, which
costs the upper node a second encoding and the history one byte a block.

## The device's file

Blocks of the size that the traffic model picks would need a file offset in the state that survives a site's crash. With
one fixed size, the offset is the sequence number times that size, and nothing new survives.

A wrong guess: the summary of the example's crash says `0 of 0 code blocks`, which I took to mean that the killed server was
not the sender's. It was. In stretched time a small block is decoded almost as it arrives, so hardly any is ever in flight. The
test now reads the sender's history, and asks that its server changed.

## A static library

A shared one would spare users the development packages, but needs `-fPIC` on the code whose speed is the product's figure.
Exporting CMake's targets would have needed a hand-kept list of dependencies. So the build walks the link graph into one
archive, and follows the includes from `src/api` for the headers. The .deb is 11 MB.

## Testing the manual

Pages are run as written, against an installed copy, rather than copied into tests, where they would drift. Only the program
is replaced, by a script that shortens its runs. Three blocks of the manual could not have worked or passed: one read a file
that nothing made, one had a placeholder for a folder, and one did not say that it exits with 1.

`scripts/demo` took 80 s on 12 busy cores: it cut the air time to 4 s, but time was stretched 20 times. Below 16 cores it
now plays 0.5 s.
