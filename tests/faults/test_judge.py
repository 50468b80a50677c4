"""The judge finds each breach that is planted in a right record."""

from harness import FaultTest, Ledger, Record

# Lines of a kind, a seq, a value and a slot, all of place 0.
SITE = "plan 0 7 1, receive 0 0 1, pass 0 0 1, plan 1 8 2, receive 1 0 2, pass 1 0 2, air 0 1 5"
APPLICATION = "deliver 0 7 0, deliver 1 8 0"


def records(text: str) -> list[Record]:
    lines = [line.split() for line in text.split(",")]
    return [Record(kind, 0, int(seq), int(value), int(slot), 0) for kind, seq, value, slot in lines]


def breaches(site: str = SITE, application: str = APPLICATION) -> str:
    return "\n".join(Ledger([records(application)], [records(site)]).breaches())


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
        }.items():
            self.assertIn(breach, breaches(application=application))
