# W272: a PDU that was both late and invalid was answered out of slot order

**Status:** mended, and never released

**Found by** a model, with a DU of its own that recorded every PDU and answer on live servers in stretched time.

**How it showed.** It was answered `kInvalid` after later slots' answers, which only `kLate` may be. That took a slot of the wrong direction under TDD, or over 16 reserved patterns.

**Cause.** Those rules were tried before lateness.

**Fix.** Lateness is tried first.

**Test.** `du.Rules.APduThatIsLateAndInvalidIsLate`.
