# W197: a modelled run held at a frequency offset that the receiver cannot follow

**Status:** mended

**Found by** a model that played the ends of each key's range at 15 kHz, with the real PHY and the modelled one.

**How it showed.** With `channel.offset_hz: 800`, the real receiver failed every first try and left users stuck. The modelled one failed 9.6%, and the run was held.

**Cause.** The key's range was chosen for 30 kHz. At 15 kHz, 778 Hz turns the channel half a circle between the two pilot symbols, so they cannot tell which way it went. At 750 Hz the real receiver failed 10.0%, as intended.

**Fix.** A scenario with a 15 kHz carrier may have at most 750 Hz. The receiver is unchanged. Fast fading on top of such an offset was tried only at 700 and 100 Hz, where 8.9% failed.

**Test.** A line among the errors of a mixed sheet, in `tests/inventory/inventory_test.cpp`.
