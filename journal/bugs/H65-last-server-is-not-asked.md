# H65: with one failure domain left, the third copy is asked only of a dead server

**Status:** mended

**Found by** a model that tested the core on real processes, with time stretched 10 times.

**How it showed.** Of three servers, both holders lost their disks while the upper node was down. The upper node started. 219 and 225 acknowledged blocks had not come after 1.5 s, though the site and the third server ran. All came once a second server started.

**Cause.** A server with no partner is not fit for a pair, so the site kept its dead one. It asks its owner to decode a kept block, and only an owner grants the room to send it.

**Fix.** If no server is fit, the owner is silent and the upper node wants kept blocks, any server of the view that answers becomes the owner. At other times the pair stays as before, so that it keeps its soft state through a short outage.

**Test.** `custody.OfThree/LastServer.DecodesTheThirdCopiesWhateverThePairWas` and `faults.last_server_decodes_the_last_copies`.

**Cost.** None. A lone server still acknowledges nothing.
