# A DU has one key

**Problem.** A DU is a site and an upper node, and an upper node had `master`. So [revoking its site](bugs/S565-a-dus-host-has-the-master.md) shut nobody out.

With `pool.dus`, upper node N reads the file `site-N`, and talks with the servers under that key. Subkeys are already derived for each sender, so the two nodes share no nonces. There is no new file, command or primitive.

`KeyScope` lets through only the messages that such a node needs, and only for its own site. Any other type is refused, so a new message must be listed there. Its word moves no server's clock, raises no life, and retires no folder. It follows a server that has forgotten its lives as a site does, by that server's answer to a question.

| Option | Verdict |
| --- | --- |
| A file `upper-N`, with its own revocations | rejected. A DU would have two keys, and an operator could revoke only one |
| Use the site's key whenever there is an upper node for each site | rejected. In a pool of one or two sites with upper nodes in the office, a rooftop's key could then confirm blocks |
| Let servers accept either key from an upper node | rejected for the same reason |
| Tell a DU by its two nodes' sharing a host | rejected. Trials put all nodes on one host, and names may not resolve |
| A shared setting | chosen. A DU refuses to start without it, unless its host runs a server and so has `master` anyway |

**A wrong guess.** The first rotation counted 176 rejected datagrams at a DU's upper node. Each site probed the path to every upper node, and DUs now have no key in common.

## The store

A DU's upper node [could still write the whole store](bugs/S1100-a-du-can-write-the-store.md).

| Option | Verdict |
| --- | --- |
| A key in etcd for each site, and a role for each DU | rejected. Any writer can fill etcd, a revocation would not end the right, and every reader of the turns would change |
| The same key as a mailbox, which servers copy from | rejected for the first two reasons |
| The DU sends a sealed *petition* to a server, whose follower writes | chosen. No document changes, all DUs can share one user that only reads, and revoking the key ends the right |

A petition names what it replaces, so a late one does nothing. Nobody answers it: the DU reads the store, and tries the next server after 100 ms. It passes beside `Incarnations`, since a start with no turn must not become the present one.

A server grants only the sender's own turn, folder and drain, within a `WriteRation`. It refuses a holder, an `adopt` or `accept` that the operator did not give, and a number that falls. The upper half of turns' and warrants' numbers is released at four a second, which lasts 17 years.

The DU finds out whether it can write by a swap that must lose. If the store is away at its start, it does not find out.
