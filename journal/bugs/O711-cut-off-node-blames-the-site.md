# O711: an upper node that was only cut off blamed its site and servers

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** It logged that a loss could not be ruled out, and advised starting servers that ran.

**Cause.** To that node, a cut looks just like a power cut of everything else. So the page is needed.

**Fix.** A node that hears no server says so, and names its own link first.

**Test.** `Alarm.ANodeThatHearsNobodyPagesAndSaysThatItMayBeCutOff`.
