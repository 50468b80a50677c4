# T271: a blank slot made a DU's next PDSCHs late

**Status:** mended, and never released

**Found by** a model, with a DU of its own that recorded every PDU and answer on live servers in stretched time.

**How it showed.** With `downlink.advance_us: 4000`, through six faults, 173 of 3,707 PDSCHs had their bits over 1 ms late, and some over 3 ms.

**Cause.** Answers leave in slot order. A blank slot gets no call from the site, so its PDUs stayed open until just before their slot, with the next ones behind them.

**Fix.** A slot's bits end the cell's earlier open PDUs as missed.

**Test.** `du.Pdschs.ABlankSlotDoesNotHoldUpTheBitsOfTheNext`.
