# V63: the downlink slots that an outside application missed are not counted

**Status:** mended, by an estimate

**Found by** the model that mended V39.

**How it showed.** With a program of the user's own dead for half a run, `blank_share` was 0.

**Cause.** Only the rig's upper node recorded the slots that it was asked for.

**Fix.** An outside application's are recorded too. It has no draw, so the checker takes each carrier to have had data as often in the other slots as in those.

**Test.** `check.Downlink.ThatAnOutsideApplicationWasNeverAskedFor…`.

**Cost.** One record a slot. The count is an estimate, and is 0 for an application that died before it handed anything in.

**Rejected.** Counting every such slot would overstate a light downlink's blanks by the inverse of its load, and accuse an application that has none.
