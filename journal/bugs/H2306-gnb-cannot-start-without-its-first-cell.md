# H2306: a DU's cells are not in the sheet's order after `apply`

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** A sheet of the cells a and b was changed to b and c. `Client::cells` then had c before b, and the manual did not say so. By reading, a gNB whose first cell had been removed could not start at all.

**Cause.** A cell keeps its carrier, which is right, since its users go by that number. The manual did not allow for it, and the connector took the gNB's cell N for carrier N even if that was vacant.

**Fix.** The manual says how cells are numbered. The connector passes over vacant carriers.

**Test.** `du.OcuduCarriers.PassOverThoseOfRemovedCells` covers the new function alone. A model compiled the connector's `integrations/ocudu/pool.cpp` against OCUDU 28e9092 with `-fsyntax-only`, and did not link or run it.

**Cost.** None.
