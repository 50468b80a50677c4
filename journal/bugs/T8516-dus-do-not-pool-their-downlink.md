# T8516: an idle pool of DUs blanks a busy cell's downlink

**Status:** open

**Found by** a model that tested pools of DUs on 0.8.0.

**How it showed.** Three servers of two cores had numbers for 40 DUs, and one ran. Of the 200 PDSCHs that filled its cell, 112 were left blank. With numbers for 4 DUs none was.

**Cause.** Each site has a fixed part of what a server may be handed, and what it leaves is lent only to the same upper node's other sites. A DU's upper node has no other.

**Fix.** None was tried. Servers would have to tell each upper node what the others have lately left.

**Test.** `upper.SubmissionsOfADu.UseWhatIdleDusLeave` is marked.
