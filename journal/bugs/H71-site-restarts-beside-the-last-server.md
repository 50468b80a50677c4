# H71: with one server left, a site that restarts does not offer its third copies

**Status:** mended

**With the [ledger](../ledger.md).** A site that kept its state serves and offers its third copies at once, and needs no server's word. `faults.site_restarts_beside_the_last_server` plays it. The rest of this file describes 0.6.0.

**Found by** a model that tested on real processes, with time stretched 10 times. It is the rest of H65.

**How it showed.** 62 to 74 acknowledged blocks had not come after 1.5 s. All came once a second server started.

**Cause.** The roll call needs answers of two servers, and a site that is not welcomed reports no marks and ignores wants.

**Why it is open.** No fix was tried. By reading, one answer is not enough: of three servers, only two are sure to include a holder that can show the site's memory to be out of date.

**Test.** `faults.site_restarts_beside_the_last_server`, marked as open.
