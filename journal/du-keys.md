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
| A shared setting | chosen. It is off by default, since 0.7.0's folders must work |

**A wrong guess.** The first rotation counted 176 rejected datagrams at a DU's upper node. Each site probed the path to every upper node, and DUs now have no key in common.
