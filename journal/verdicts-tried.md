# The tools' verdicts, tried on fresh input

A model played all of this after the fixes of V19 to V25.

| trial | result |
| --- | --- |
| `check` against the second checker, on 50 pools started by hand (`drill.py --keep-histories --episodes 3`, seeds 1 to 50, stretched 20 times) | They agree on promises 1 to 4 in all 50: 45 kept them, and 5 blackouts lost 13 to 99 blocks, which both found. In an earlier 50 they differed four times, which was [C9](bugs/C9-drill-dates-a-stop-early.md). Promise 5 was not compared |
| `size` on five networks of 8 to 12 sites, simulated | Each answer held on 20 of 20 fresh seeds with a server or rack lost from the start, and on 17 or 18 with the crash inside a peak ([V23](bugs/V23-size-never-crashes-in-a-surge.md)) |
| 191 files as people and spreadsheets save them: 30 scenarios, 60 sheets, 42 traces, 31 `pool.yaml` and 28 `network.yaml` | 136 were read as their clean twins, and 49 were exit 2. The other 6 had another content, and were read as they stood. None was misread |

Two of those are worth knowing. An empty scenario file is Kestrel, since every key is optional. `network.yaml` with tabs, non-breaking spaces or bare CRs is refused with its line and only the parser's words.

Each fuzzer of `tests/fuzz` ran for 10 minutes under ASan and UBSan, on a busy machine: 111 million inputs for `envelope`, 144,164 for `scenario`, 20,969 for `inventory`, 19,126 for `site` and 9,959 for `server`, with no finding.
`upper` stopped at a block that came in doubt after its site had sent a later user's mark. The fix for restored backups does that on purpose, and the harness already allowed gaps and ends there, so it now allows doubt too. It then ran 22,674 inputs in 10 minutes with no finding.
