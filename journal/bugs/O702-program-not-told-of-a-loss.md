# O702: an upper node on the library could not exit with 1 after a loss

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Blocks were lost and the page stood, yet `run_upper` returned as after a clean stop.

**Cause.** It dropped the result that `ranpool upper` uses.

**Fix.** It calls `AttachOptions::on_loss`. So it does when it stops with a site that it has declined, whose pages it cannot know.

**Test.** `faults.program_is_told_of_a_loss_when_its_run_ends`.

**Tried.** A result of `run_upper` would be plainer, but `return pool.run_upper(...)` in a void function would no longer compile.
