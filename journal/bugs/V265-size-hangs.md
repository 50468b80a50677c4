# V265: `size` may hang for good

**Status:** mended

**Found by** a model, when a unit test that takes milliseconds ran out of time.

**How it showed.** The search stood still and used no CPU. Six processes that repeated that test on a loaded machine all hung, after 148 to 3,265 repeats.

**Cause.** One thread slept in `std::counting_semaphore`, and all others waited for that thread, so none held a job. GCC 12's semaphore had lost the wake-up.

**Fix.** A mutex and a condition variable count the jobs. 15,000 repeats then ended.

**Test.** None can force it. Run `sizing.Sizing.JudgesRefusalsOverAllOfAStepsRunsTogether` with `--gtest_repeat=5000`.
