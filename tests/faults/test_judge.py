"""The judge finds each breach that is planted in a right record."""

from harness import IN_DOUBT, MAY_REPEAT, FaultTest, Ledger, Record, first_seq

# Lines of a kind, a seq, a value and a slot, all of place 0.
SITE = "plan 0 7 1, receive 0 0 1, pass 0 0 1, plan 1 8 2, receive 1 0 2, pass 1 0 2, air 0 1 5"
APPLICATION = "deliver 0 7 0, deliver 1 8 0"


def records(text: str) -> list[Record]:
    lines = [line.split() for line in text.split(",")]
    return [Record(kind, 0, int(seq), int(value), int(slot), 0) for kind, seq, value, slot in lines]


def breaches(site: str = SITE, application: str = APPLICATION, may_be_late: bool = False) -> str:
    return "\n".join(Ledger([records(application)], [records(site)]).breaches(may_be_late=may_be_late))


class Judge(FaultTest):
    def test_judge_finds_planted_breaches(self) -> None:
        self.assertEqual(breaches(), "")
        self.assertEqual(breaches(application=f"{APPLICATION}, start 0 1 0, deliver 1 8 0"), "")
        for breach, site in {
            "a second outcome": f"{SITE}, fail 1 0 2",
            "never received": SITE.replace("receive 1 0 2,", ""),
            "with no ACK": SITE.replace("pass 1", "fail 1"),
            "a wrong slot": f"{SITE}, air 0 0 6",
            "aired twice": f"{SITE}, air 0 1 5",
        }.items():
            self.assertIn(breach, breaches(site=site))
        for breach, application in {
            "comes twice": f"{APPLICATION}, deliver 1 8 0",
            "other bytes": "deliver 0 7 0, deliver 1 9 0",
            "not at its user's cursor": "deliver 1 8 0, deliver 0 7 0",
            "has not come": f"{APPLICATION}, start 0 1 0",
            "lost in a gap": "deliver 0 7 0, gap 1 2 0",
            "lost in silence": "deliver 0 7 0, given_up 1 2 0",
            "or an unsettled end": f"deliver 0 7 0, end {first_seq(1)} 0 0",
            "is lost in silence": f"deliver 0 7 0, end {first_seq(1)} 1 0",
            "a call is not at": f"deliver 0 7 0, end {first_seq(1)} 1 0, deliver 1 8 0",
            "comes late": "deliver 0 7 0, gap 1 2 0, recovered 1 8 0",
        }.items():
            self.assertIn(breach, breaches(application=application))

    def test_judge_holds_late_blocks_to_their_flags(self) -> None:
        rival = f"{SITE}, plan 1 9 3, receive 1 0 3"
        for breach, site, late in [
            ("comes twice", SITE, "recovered 1 8 0"),
            ("", SITE, f"recovered 1 8 {MAY_REPEAT}"),
            ("with no ACK", f"{rival}, fail 1 0 3", "recovered 1 9 0"),
            ("", f"{rival}, fail 1 0 3", f"recovered 1 9 {IN_DOUBT}"),
            ("", f"{rival}, pass 1 0 3", "recovered 1 9 0"),
            ("lost in silence", f"{rival}, pass 1 0 3", f"recovered 1 8 {MAY_REPEAT}"),
        ]:
            found = breaches(site, f"{APPLICATION}, {late}", True)
            self.assertIn(breach, found)
            self.assertEqual(bool(found), bool(breach))
