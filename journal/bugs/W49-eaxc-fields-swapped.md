# W49: the eAxC has carrier and antenna swapped

**Status:** mended in 0.7.0

**Found by** a model that compared a capture with reports of real radio units.

**How it showed.** One carrier's antennas were 0, 16, 32 and 48, so Wireshark showed each antenna as a carrier, and each carrier as an RU port.

**Cause.** The carrier had the low four bits, where O-RAN has the RU port. The test of the dissection read the carrier from `ru_port_id`, and so agreed.

**Fix.** The RU port is the antenna and the CC is the carrier, in protocol 9. Nothing that is stored has an eAxC.

**Test.** `fronthaul.Runs.CarryEveryAntennaOnAnEaxcOfItsOwn`, and the captures' tests, which now read `cc_id`.

**Cost.** A filter for captures that named `ru_port_id` for a carrier must name `cc_id`.
