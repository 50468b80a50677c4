# L94: a third copy did not decode once its carrier was narrowed

**Status:** mended

**Found by** a model that played an operator.

**How it showed.** The servers were stopped before the sites, a carrier went from 106 PRBs to 24, and all were started again. The site's acknowledged blocks never came, and it could not drain.

**Cause.** A server checked a record's size and allocation against today's width, and took its number of antennas and the decoder's iterations from today's settings too.

**Fix.** A record is checked against the widest carrier that there can be, and each attempt says how many streams it has. Once every combination has failed, all are tried again with the most iterations that a configuration can have. Those tries also go to the decoder that the samples were made for, since the tunable one's begin with a 32-bit check that no signal passes. So every core has both decoders.

**Test.** `server.Changes/ThirdCopy.IsDecodedWhateverTheConfigurationHasBecome`, on the real receiver.

**Cost.** A record that cannot be decoded takes twice the tries, and the later ones are longer.

**What is left.** A change of the number of users a site renames every place, so spools are then left unread, which pages.
