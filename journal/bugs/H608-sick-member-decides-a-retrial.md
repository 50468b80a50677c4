# H608: a server that was found sick by packet size stays avoided once it is well

**Status:** mended

**Found by** a model that read the examiner of 0.7.0.

**How it showed.** On the played pool, three of four servers lost large packets, and two were then mended. The site stayed with the third.

**Cause.** A sick member of the pair sat in every exam of sizes. It failed after 12 rounds, which ended the exam, and a pass takes 56.

**Fix.** Of the sick servers, only the one that is retried sits in it.

**Test.** `ru.Exam.AServerThatStillLosesLargePacketsDecidesNoOthersRetrial`.
