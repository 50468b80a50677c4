# H67: a spare site that is given a removed site's address cannot start

**Status:** mended

**Found by** a model, on real processes.

**How it showed.** `pool add` accepted the address. The site then exited with 2, since it seemed to share a process with the removed one, in 3 plays of 3.

**Cause.** The rule that lets one command put several sites into one process took any site that is out for part of the command.

**Fix.** It takes only those that the command names. Any other address in use is refused, with its owner's name.

**Test.** `faults.spare_site_is_given_the_address_of_a_removed_one`.

**Cost.** The new site needs another port.
