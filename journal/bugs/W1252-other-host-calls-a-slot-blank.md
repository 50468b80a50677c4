# W1252: a slot that aired is told as certainly blank while a site has two hosts

**Status:** mended

**Found by** a model that checked the clients' own record, while a site's address went to and fro between its new host and the replaced one.

**How it showed.** In two runs in stretched time, 22 and 4 aired slots were told as blank with `is_certain`. Those seeds now have none.

**Cause.** A host knows only what it has aired itself, and the upper node took either one's answer.

**Fix.** The upper node notes which boot of the site each slot was meant for. Another boot's word makes it blank, but not certain.

One further run had two upper nodes hand in the same slot. The one whose blocks did not air was told so, which is right ([W508](W508-anothers-slot-told-as-aired.md)).

**Test.** `rx_data.BlankSlots.AreNotCertainOnTheWordOfAnotherHostOfTheSite`.

**Cost.** From a site's restart until its upper node has accepted it, its blank slots are told as not certain.
