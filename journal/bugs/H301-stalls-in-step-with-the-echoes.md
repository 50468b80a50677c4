# H301: a server whose stalls keep step with its echoes is never examined

**Status:** mended

**Found by** a unit test that had passed by chance. A model traced it. All figures are simulated.

**How it showed.** One server of four stalled for 0.7 ms in every 1 ms, for 50 ms. In 6 of 30 runs (ten phases, three seeds) no site named it. No uplink slot was late, and up to 0.7% of the downlink was blank.

**Cause.** A server echoes every other plan, which is once in 1 ms. This one read two plans each time that it woke, so no echo was missing. Its standby did its other work in time, and few sites had a bad result to start an exam.
The exam itself was sound: in a trial build that always examined, all eight sites named the server in all 30 runs.

**Fix.** An exam also starts when the standby has sent the site's downlink for 10 ms, with no break of over 3 ms. One to four sites then name the server in each of the 30 runs.
Fifteen cases of overload with no fault start as many exams as before. Taking each such slot for a bad result was tried first. It named the server at two to four sites, but added exams to one of those cases.

**Test.** `verdicts.SickServer.ThatStallsInStepWithTheEchoesIsNamedBySomeSiteAndMakesNoneLate`, which now asks it of every site that the server owns.

**Left** until [H762](H762-unseen-sick-servers.md). A site whose downlink the server sends between its stalls, or for which it is only the standby, may still see nothing wrong. The worst of the 30 runs has as many blank slots as before.
