# W8403: four devices with nothing to send page

**Status:** mended

**Found by** a model that gave four idle sensors configured grants.

**How it showed.** They skipped every occasion, and `RanpoolCellDecodesNothing` paged for a sound cell.

**Cause.** [W3703](W3703-empty-cell-pages.md) took any four silent devices within a second for a deaf carrier. It did not ask whether they had been expected to send.

**Fix.** A device's silence now counts only if it had used its last eight grants, or if it is asked for a retransmission and has never been seen to skip a grant. It must also have been heard within a second of the carrier's last pass, if it has been heard at all. Devices that went idle one by one are thus no crowd.

**Test.** `rx_data.Carriers.DoNotFailForDevicesThatHaveNothingToSend`, beside the two tests of a deaf carrier. The older of those had four devices that had never sent and were asked for no retransmission, which is this bug's input. Its devices now send before they fall silent, and it expects what it did.

**Cost.** 1 kB for each carrier, and one look into that table for each pass.

**Limit.** Four busy devices that stop together on an otherwise empty cell, and keep their grants, give the same samples as an antenna that goes deaf. That still pages.

**Options that lost.** Counting silence only after the carrier's first pass would mend the script, but real sensors pass blocks as they attach. Counting only retransmissions would page for a MAC that takes each skipped grant for a failure.
