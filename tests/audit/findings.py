"""The rules' names, and what they have found."""

from collections import Counter
from dataclasses import dataclass, field

# Rule: the promise that it belongs to. `progress` is no promise, but a run must have it too.
RULES = {
    "two_outcomes": "one_outcome",
    "outcome_after_deadline": "one_outcome",
    "deadline_moved": "one_outcome",
    "resent_with_other_bytes": "one_outcome",
    "sent_after_ack": "one_outcome",
    "sent_after_giving_up": "one_outcome",
    "sent_after_leaving": "one_outcome",
    "block_without_outcome": "one_outcome",
    "delivered_twice": "one_outcome",
    "delivered_corrupt": "one_outcome",
    "delivered_without_ack": "one_outcome",
    "delivered_before_ack": "one_outcome",
    "doubted_without_cause": "one_outcome",
    "held_corrupt": "two_copies",
    "ack_before_two_copies": "two_copies",
    "ack_in_one_domain": "two_copies",
    "ack_on_dead_copy": "two_copies",
    "last_copy_crashed": "two_copies",
    "not_repaired": "two_copies",
    "forgot_without_reboot": "two_copies",
    "lost_in_silence": "two_copies",
    "lost_while_site_remembered": "two_copies",
    "lost_with_a_copy_left": "two_copies",
    "lost_with_every_copy": "two_copies",
    "out_of_order": "in_order",
    "gap_without_cause": "in_order",
    "undone_without_reboot": "in_order",
    "delivered_after_end": "in_order",
    "ended_without_word": "in_order",
    "orphaned_without_cause": "in_order",
    "ended_twice": "in_order",
    "late_without_cause": "in_order",
    "aired_by_another_site": "downlink",
    "aired_twice_or_backwards": "downlink",
    "aired_wrong_data": "downlink",
    "aired_while_stopped": "downlink",
    "refused_late": "on_time",
    "given_up_in_silence": "progress",
    "never_acked": "progress",
    "never_ended": "progress",
}
EXAMPLES_KEPT = 3


@dataclass
class Findings:
    broken: Counter[str] = field(default_factory=Counter)
    examples: dict[str, list[str]] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)
    surges: Counter[tuple[float, str]] = field(
        default_factory=Counter
    )  # slots, by a surge's start and outcome
    worst_us: dict[str, tuple[float, str]] = field(default_factory=dict)

    def add(self, rule: str, example: str) -> None:
        self.broken[rule] += 1
        if self.broken[rule] <= EXAMPLES_KEPT:
            self.examples.setdefault(rule, []).append(example)

    def measure(self, name: str, time_us: float, where: object) -> None:
        if time_us > self.worst_us.get(name, (0, ""))[0]:
            self.worst_us[name] = (time_us, str(where))

    def merge(self, other: "Findings") -> None:
        self.broken += other.broken
        self.counts += other.counts
        self.surges += other.surges
        for rule, examples in other.examples.items():
            self.examples[rule] = (self.examples.get(rule, []) + examples)[:EXAMPLES_KEPT]
        for name, (time_us, where) in other.worst_us.items():
            self.measure(name, time_us, where)

    def promises_broken(self) -> set[str]:
        return {RULES[rule] for rule in self.broken}
