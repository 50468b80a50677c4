# H2306: a DU's cells are not in the sheet's order after `apply`

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** A sheet of the cells a and b was changed to b and c. `Client::cells` then had c before b, and the manual did not say so. By reading, a gNB whose first cell had been removed could not start at all.

**Cause.** A cell keeps its carrier, which is right, since its users go by that number. The manual did not allow for it, and the connector took the gNB's cell N for carrier N even if that was vacant.

**Fix.** The manual says how cells are numbered. The connector passes over vacant carriers.

**Test.** `du.OcuduCarriers.PassOverThoseOfRemovedCells` covers the new function alone. The four changed lines of `integrations/ocudu/pool.cpp` were not built against OCUDU, whose sources were not at hand.

**Cost.** None.
