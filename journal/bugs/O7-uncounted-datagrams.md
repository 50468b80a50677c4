# O7: replays from an earlier life, and damaged pieces, are not counted

**Status:** mended

**Found by** a model that tested the wire of 0.3.0.

**How it showed.** None of 200 of each was counted. They were dropped, as they should be.

**Cause.** `protocol/incarnations.cpp` and `live/pieces.cpp` drop them with no count.

**Fix.** A datagram of a past life counts in `replayed_datagrams`. A piece that does not fit its datagram goes on to the keyed check, and counts in `rejected_datagrams`.

**Test.** `faults.replays_from_an_earlier_life_are_counted` and `damaged_pieces_are_counted`.

**Cost.** None.
