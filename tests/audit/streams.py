"""Each user's blocks, from its device to the application: once, intact and in order, or named as lost."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from findings import Findings
from record import FAULT_MARGIN_US, SLOT_US, Life, Line, Setting


@dataclass(slots=True)
class Block:
    user: int
    seq: int
    digest: str = ""  # as its device sent it
    first_slot: int = -1
    acked_us: float | None = None
    acked_slot: int = -1
    # Each ACK that a server sent, and whether it held the block by then.
    acks_sent: list[tuple[Line, bool]] = field(default_factory=list)
    given_up_us: float = math.inf
    deliveries: list[Line] = field(default_factory=list)  # those that a reboot undid too
    kept: Line | None = None  # the one that the application still has
    holds: list[tuple[Life, float, str]] = field(default_factory=list)

    def __str__(self) -> str:
        holds = ", ".join(f"{node}/{life} at {t_us}" for (node, life), t_us, _ in self.holds)
        ends = f"acked {self.acked_us}, delivered {[line['t_us'] for line in self.deliveries]}"
        return f"user {self.user} seq {self.seq}: {ends}, held by [{holds}]"


class Streams:
    def __init__(self, setting: Setting, site: str, found: Findings) -> None:
        self.setting = setting
        self.site = site
        self.found = found
        self.blocks: dict[tuple[int, int], Block] = {}
        # The rig's devices are in their site's state, so an old state uses their numbers again.
        self.rolled_back_us = setting.rolled_back_us.get(site, [])
        self.rivals: dict[tuple[int, int, str], Block] = {}
        self.last_held: dict[tuple[str, int, int], Block] = {}
        self.first_seen_us: dict[int, float] = {}
        self.last_acked_us: dict[int, float] = {}
        self.left: dict[int, Line] = {}
        self.orphans: list[Line] = []
        self.orphaned_us: dict[int, float] = {}
        self.words: list[Line] = []  # every gap and end
        # What the application has. A reboot takes some of it back.
        self.cursors: Counter[int] = Counter()
        self.taken: list[Line] = []
        self.gaps: dict[int, list[Line]] = defaultdict(list)
        self.ended: dict[int, Line] = {}
        self.forgot_us = setting.forgot_us.get(site, [])
        self.deaths = setting.death_times()

    def block(self, line: Line) -> Block:
        key = line["user"], line["seq"]
        block = self.blocks.get(key)
        if block is None:
            block = self.blocks[key] = Block(*key)
        if self.rolled_back_us and "digest" in line:
            first = block.digest or next((digest for _, _, digest in block.holds), line["digest"])
            if line["digest"] != first and line["t_us"] >= self.rolled_back_us[0]:
                return self.rivals.setdefault((*key, line["digest"]), Block(*key))
        return block

    def all_blocks(self) -> list[Block]:
        return [*self.blocks.values(), *self.rivals.values()]

    def is_repeated(self, since_us: float, line: Line) -> bool:
        """Whether the site has since gone back to before then."""
        return any(since_us < t_us + FAULT_MARGIN_US and t_us <= line["t_us"] for t_us in self.rolled_back_us)

    def attempt(self, line: Line) -> None:
        if line["user"] in self.left and not self.is_repeated(self.left[line["user"]]["t_us"], line):
            self.found.add("sent_after_leaving", str(line))
        self.first_seen_us.setdefault(line["user"], line["slot"] * SLOT_US)
        if line["end"] == "acked":
            self.last_acked_us[line["user"]] = line["t_us"]
        block = self.block(line)
        if not block.digest:
            block.digest, block.first_slot = line["digest"], line["slot"]
        elif block.digest != line["digest"]:
            self.found.add("resent_with_other_bytes", str(line))
        if block.acked_us is not None:
            if not self.is_repeated(block.acked_us, line):
                self.found.add("sent_after_ack", str(line))
        elif line["end"] == "acked":
            block.acked_us, block.acked_slot = line["t_us"], line["slot"]
        if block.given_up_us < math.inf or (line.get("gives_up") and block.acked_us is not None):
            self.found.add("sent_after_giving_up", str(line))
        if line.get("gives_up"):
            self.found.counts["given up by its MAC"] += 1
            block.given_up_us = line["t_us"]

    def leave(self, line: Line) -> None:
        self.left[line["user"]] = line

    def hold(self, line: Line) -> None:
        block = self.block(line)
        if self.rolled_back_us:
            self.last_held[line["node"], line["user"], line["seq"]] = block
        block.holds.append(((line["node"], line["life"]), line["t_us"], line["digest"]))

    def acknowledge(self, line: Line) -> None:
        block = self.last_held.get((line["node"], line["user"], line["seq"])) or self.block(line)
        block.acks_sent.append((line, any(life[0] == line["node"] for life, _, _ in block.holds)))

    def orphan(self, line: Line) -> None:
        self.orphans.append(line)
        self.orphaned_us.setdefault(line["user"], line["t_us"])

    def advance(self, line: Line, to: int) -> None:
        user = line["user"]
        if user in self.ended:
            self.found.add("delivered_after_end", str(line))
        if line["seq"] != self.cursors[user] or to <= line["seq"]:
            self.found.add("out_of_order", f"{line} while the cursor was {self.cursors[user]}")
        self.cursors[user] = to

    def take_block(self, line: Line) -> None:
        block = self.block(line)
        if block.kept and not line.get("may_repeat"):
            self.found.add("delivered_twice", str(line))
        block.kept = block.kept or line
        block.deliveries.append(line)
        self.taken.append(line)

    def deliver(self, line: Line) -> None:
        self.advance(line, line["seq"] + 1)
        self.take_block(line)

    def gap(self, line: Line) -> None:
        self.advance(line, line["next"])
        self.gaps[line["user"]].append(line)
        self.taken.append(line)
        self.words.append(line)

    def end(self, line: Line) -> None:
        if line["user"] in self.ended:
            self.found.add("ended_twice", str(line))
        self.ended[line["user"]] = line
        self.taken.append(line)
        self.words.append(line)

    def undo(self, line: Line) -> None:
        """Whatever the application lost is owed to it again."""
        if not self.setting.follows_a_reboot(line["node"], line["t_us"]):
            self.found.add("undone_without_reboot", str(line))
        for _ in range(min(line["calls"], len(self.taken))):
            undone = self.taken.pop()
            if undone["ev"] in ("deliver", "gap"):
                self.cursors[undone["user"]] = undone["seq"]
            if undone["ev"] == "gap":
                self.gaps[undone["user"]].pop()
            elif undone["ev"] == "end":
                self.ended.pop(undone["user"], None)
            elif self.block(undone).kept is undone:
                self.block(undone).kept = None
                self.found.counts["undone by a reboot"] += 1

    def abandoned_us(self, user: int) -> float:
        """When its site could no longer speak for the user: it lost its memory, or was removed."""
        seen_us = self.first_seen_us.get(user, -math.inf)
        times = [t_us - FAULT_MARGIN_US for t_us in self.forgot_us if t_us > seen_us]
        if self.site in self.setting.removed and user in self.orphaned_us:
            # A site that still ran has said which blocks were acknowledged.
            word = self.left.get(user)
            if not (word and word["ev"] == "dismiss" and word["t_us"] <= self.orphaned_us[user]):
                times.append(self.orphaned_us[user])
        return min(times, default=math.inf)

    def judge(self) -> None:
        self.judge_users()
        users = {user for user, _ in self.blocks}
        abandoned_us = {user: self.abandoned_us(user) for user in users}
        for block in self.all_blocks():
            self.judge_sending(block, abandoned_us[block.user] < math.inf)
            for line in block.deliveries:
                self.judge_delivery(block, line, abandoned_us[block.user])
            if block.kept and block.acked_us is not None:
                self.found.measure("ACK to delivery", block.kept["t_us"] - block.acked_us, block)
            if block.kept:
                self.found.counts["in_doubt"] += block.kept.get("in_doubt", False)
                came = "delivered" if block.kept["ev"] == "deliver" else "recovered"
                self.found.counts["delivered_in_doubt" if block.acked_us is None else came] += 1
            elif block.acked_us is not None:
                self.judge_loss(block, abandoned_us[block.user])

    def judge_users(self) -> None:
        found = self.found
        found.counts["ended"] += len(self.ended)
        # The line is the product's own word, and excuses much, so a reboot or the operator must bear it out.
        for line in self.orphans:
            if self.site not in self.setting.removed and line["t_us"] < self.abandoned_us(line["user"]):
                found.add("orphaned_without_cause", str(line))
        for line in self.words:
            if line["t_us"] >= self.abandoned_us(line["user"]):
                continue
            if line["ev"] == "gap":
                if not all(self.was_given_up(line, seq) for seq in range(line["seq"], line["next"])):
                    found.add("gap_without_cause", str(line))
            elif line["user"] not in self.left or line["t_us"] < self.left[line["user"]]["t_us"]:
                found.add("ended_without_word", str(line))
        for user in (self.first_seen_us.keys() | self.left.keys()) - self.ended.keys():
            # An old state carries on with its users, which ends none that has sent nothing since.
            carries_on = (
                bool(self.rolled_back_us)
                and self.last_acked_us.get(user, -1) > self.forgot_us[-1] - FAULT_MARGIN_US
            )
            if user in self.left or (self.abandoned_us(user) < math.inf and not carries_on):
                found.add("never_ended", f"user {user}, at seq {self.cursors[user]}")

    def was_given_up(self, gap: Line, seq: int) -> bool:
        block = self.blocks.get((gap["user"], seq))
        return block is not None and block.given_up_us <= gap["t_us"]

    def judge_sending(self, block: Block, abandoned: bool) -> None:
        if block.digest and any(digest != block.digest for _, _, digest in block.holds):
            self.found.add("held_corrupt", str(block))
        if block.acked_us is not None:
            self.found.measure("first offer to ACK", block.acked_us - block.first_slot * SLOT_US, block)
        # Attempts that were open when a site lost its memory have no line, and nobody sends them again.
        if abandoned:
            return
        if not block.digest or (block.seq > 0 and (block.user, block.seq - 1) not in self.blocks):
            self.found.add("block_without_outcome", f"at or just before {block}")
        word = self.left.get(block.user)
        if block.given_up_us < math.inf:
            if not any(gap["seq"] <= block.seq < gap["next"] for gap in self.gaps[block.user]):
                self.found.add("given_up_in_silence", str(block))
        elif block.digest and block.acked_us is None and not (word and block.seq >= word["seq"]):
            self.found.add("never_acked", str(block))

    def judge_delivery(self, block: Block, line: Line, abandoned_us: float) -> None:
        sent = [block.digest] if block.digest else [digest for _, _, digest in block.holds]
        if line.get("differs") or any(digest != line["digest"] for digest in sent):
            self.found.add("delivered_corrupt", str(block))
        if line["ev"] == "recovered" and block.acked_us is not None and line["t_us"] < abandoned_us:
            self.found.add("late_without_cause", str(block))
        if line.get("in_doubt"):
            if line["t_us"] < abandoned_us and line["ev"] == "deliver":
                self.found.add("doubted_without_cause", str(block))
        elif block.acked_us is None:
            self.found.add("delivered_without_ack", str(block))
        elif line["t_us"] < block.acked_us:
            self.found.add("delivered_before_ack", str(block))

    def judge_loss(self, block: Block, abandoned_us: float) -> None:
        """Every loss breaks promise 2. The rule only says whether the pool could have done better."""
        gaps = (gap for gap in self.gaps[block.user] if not gap.get("given_up"))
        gap = next((gap for gap in gaps if gap["seq"] <= block.seq < gap["next"]), None)
        if self.ended.get(block.user, {}).get("unsettled") and block.seq >= self.cursors[block.user]:
            gap = self.ended[block.user]
        if gap is None:
            self.found.add("lost_in_silence", str(block))
            return
        self.found.counts["lost"] += 1
        if gap["t_us"] < abandoned_us:
            rule = "lost_while_site_remembered"
        elif any(self.deaths.get(life, math.inf) > gap["t_us"] for life, _, _ in block.holds):
            rule = "lost_with_a_copy_left"
        else:
            rule = "lost_with_every_copy"
        self.found.add(rule, f"{block}, named at {gap['t_us']}")
