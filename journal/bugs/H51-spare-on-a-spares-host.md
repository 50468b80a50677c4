# H51: a joined spare cannot restart while another is added on its host by mistake

**Status:** mended

**Found by** a model, as a lead from [H37](H37-spare-on-a-servers-host.md), and shown on real processes.

**How it showed.** The spare that had been serving exited with 2 at each start, until the other was removed.

**Cause.** Of two spares on one host, both refused.

**Fix.** A spare that has run from this folder starts beside one that has not, unless that one is running. A server looks again once it listens, so two that start at the same instant cannot both pass.

**Test.** `faults.joined_spare_restarts_while_another_is_added_on_its_host`.

**Cost.** None.
