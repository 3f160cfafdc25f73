"""Judges a record against each promise.

A call runs from t0 to t1. Its answer must have whatever was certain at t0, and nothing that was impossible at t1.
History 0 is before the restore, and history 1 after it. A row is [seq, date, n], where n counts the reports that the vehicle has ever made.
"""

import bisect
import copy
import glob
import json
import re
from collections import Counter, defaultdict
from datetime import datetime

from world import first_alike

NEVER, DATE_SLACK_S = float("inf"), 2
# The nonces in a range, and how many of them in a row may go unrecorded.
COUNTS, MAX_UNSEEN = 1 << 24, 1 << 16


class Stuck(Exception):
    pass


def load(folder):
    return sorted(
        (
            json.loads(line)
            for path in glob.glob(f"{folder}/*.jsonl")
            for line in open(path)
            if line.endswith("\n")
        ),
        key=lambda e: e["t1"],
    )


def problem_in(refused):
    """An error's body, or None unless that is JSON with a reason."""
    try:
        problem = json.loads(refused["text"])
        return problem if problem["error"] else None
    except (ValueError, KeyError, TypeError):
        return None


class Rising:
    """A number that only rises with time."""

    def __init__(self):
        self.times, self.values = [-NEVER], [0]

    def add(self, t, value):
        if value > self.values[-1]:
            self.times.append(max(t, self.times[-1]))
            self.values.append(value)

    def at(self, t):
        return self.values[bisect.bisect_right(self.times, t) - 1]

    def when(self, value):
        return self.times[i] if (i := bisect.bisect_left(self.values, value)) < len(self.values) else NEVER


class Judge:
    def __init__(self, events):
        self.events, self.broken, self.counts, self.of = (
            events,
            defaultdict(list),
            Counter(),
            defaultdict(list),
        )
        for e in events:
            self.of[e["e"]].append(e)
        time_of = lambda kind: self.of[kind][0]["t1"] if self.of[kind] else NEVER
        self.disaster, self.restarted, self.copied, self.restored = map(
            time_of, ("disaster", "restarted", "copied", "restored")
        )
        self.answers = [e for e in events if not (e.get("t0", e["t1"]) < self.restarted < e["t1"])]
        self.dates_step = any(e["kind"] == "every clock" for e in self.of["fault"])
        # A blackout may add one step to the next, and a span outlasts a step by 10 s.
        offsets = [2 * abs(e["offset"]) + 10 for e in self.of["fault"] if e["kind"] == "every clock"]
        self.date_error_ms = 1000 * max(offsets, default=0)
        self.began, self.vans = events[0]["t1"], {e["v"]: e for e in self.of["enrolled"]}
        self.sent, self.acked, self.gone, self.dates, self.shift = (
            defaultdict(Rising),
            defaultdict(Rising),
            defaultdict(Rising),
            {},
            {},
        )
        for e in self.of["sent"]:
            self.sent[e["v"]].add(e["t1"], e["n"])
        for e in self.of["saved"]:
            self.acked[self.h(e), e["v"]].add(e["t1"], e["count"])
        self.find_what_was_restored()
        self.erasures = defaultdict(list)  # (history, may hold from, at most, must hold from, at least)
        ended = {e["id"]: e["t1"] for e in self.of["erase_ended"]}
        for e in self.of["erasing"]:
            h = self.h(e)
            self.erasures[e["v"]].append(
                (
                    h,
                    e["t1"],
                    self.most(h, e["v"], ended.get(e.get("id"), NEVER)) if e["below"] is None else e["below"],
                    NEVER,
                    0,
                )
            )
        for e in self.of["erased"]:
            self.erasures[e["v"]].append(
                (
                    self.h(e),
                    NEVER,
                    0,
                    e["t1"],
                    self.least(self.h(e), e["v"], e["t0"]) if e["below"] is None else e["below"],
                )
            )
        self.expiry = (
            (self.of["retaining"][0]["t1"], time_of("retained"), self.of["retaining"][0]["age"])
            if self.of["retaining"]
            else None
        )

    def h(self, e):
        return int(e["t1"] > self.restarted)

    def last(self, kind, suits):
        return next((e for e in reversed(self.answers) if e["e"] == kind and suits(e)), None)

    def fail(self, promise, e, text):
        facts = {
            k: v
            for k, v in e.items()
            if k not in ("rows", "vans", "t0", "t1", "log", "status") or e["e"] == "refused" and k == "status"
        }
        self.broken[promise].append(
            f"at {e.get('t0', e['t1']) - self.began:.2f} to {e['t1'] - self.began:.2f} s, history {self.h(e)}: {text}; {json.dumps(facts)[:500]}"
        )

    def find_what_was_restored(self):
        """A vehicle's count in the restored group is its base. Reports below `survives` must be readable, and any between the two may be lost."""
        self.base, self.survives, listed = {}, defaultdict(int), defaultdict(lambda: NEVER)
        for e in self.of["renumbered"]:
            if self.h(e) == 0 or e["v"] in self.base:
                self.fail("acknowledged means saved", e, "the group's count or hash is not the vehicle's")
            else:
                self.base[e["v"]], self.shift[e["v"]] = e["count"], e["n"] - e["count"]
        if self.restarted == NEVER:
            return
        for e in self.of["list"]:
            for van in e["vans"] * (e["t0"] > self.restarted):
                listed[van["v"]] = min(listed[van["v"]], van["reports"])
        for e in self.of["ack"]:  # The first list may count reports that the restored group has saved.
            first, end = e.get("saved", (0, 0))
            if self.h(e) and first < end:
                listed[e["v"]] = min(listed[e["v"]], first)
        for e in self.of["table"]:
            for v, seq, *_ in sorted(e["rows"]) * bool(e.get("archived")):
                # After a split, later reports may be archived before earlier ones. So this is the first unbroken run.
                self.survives[v] = (
                    seq + 1
                    if seq == self.survives[v] or self.survives[v] == 0 and self.first_run(v, seq)
                    else self.survives[v]
                )
        for v, e in self.vans.items():
            self.base.setdefault(v, min(listed[v], self.sent[v].at(self.disaster)))
            if self.copied < NEVER:
                self.survives[v] = max(self.survives[v], self.acked[0, v].at(self.copied))
            for claim in self.of["in_the_store"]:
                self.survives[v] = max(self.survives[v], self.acked[0, v].at(claim["until"]))
            floor = self.survives[v]
            if not floor <= self.base[v] <= self.sent[v].at(self.disaster):
                self.fail(
                    "a restore gives back what it should",
                    e,
                    f"it has {self.base[v]} reports, of which {floor} were copied or archived",
                )

    def first_run(self, v, seq):
        """Whether all before this had been archived, or else deleted, when the first part ended."""
        return any(
            seq <= self.acked[0, v].at(e["whole"])
            for e in self.of["table"]
            if e.get("whole") and e["t1"] < self.disaster
        )

    def least(self, h, v, t):
        restored = (
            0
            if h == 0 or v not in self.base
            else self.base[v]
            if v in self.shift
            else min(self.base[v], self.acked[0, v].at(NEVER))
        )
        return max(self.acked[h, v].at(t), restored)

    def revoked(self, v, t0, t1):
        """Since when it was surely revoked throughout, or None; and whether it may have been at all."""
        surely, maybe = None, False
        for e in (e for e in self.of["revoked"] if e["v"] == v):
            end = next(
                (r for r in self.of["replaced"] if r["v"] == v and r["t0"] > e["t0"]),
                {"t0": NEVER, "t1": NEVER},
            )
            surely, maybe = (
                e["t1"] if e["t1"] < t0 and t1 < end["t0"] else surely,
                maybe or e["t0"] < t1 and t0 < end["t1"],
            )
        return surely, maybe

    def most(self, h, v, t):
        return self.sent[v].at(min(t, self.revoked(v, t, t)[0] or t, NEVER if h else self.disaster)) - (
            self.shift.get(v, 0) if h else 0
        )

    def erased(self, h, v, t, surely):
        is_kept = lambda x: not (surely and self.of["unsure"] and x[3] > self.of["unsure"][0]["t1"])
        limit = lambda x: NEVER if x[0] == h else self.base.get(v, 0) if x[0] < h and is_kept(x) else 0
        return max(
            [0]
            + [
                min(x[4] if surely else x[2], limit(x))
                for x in self.erasures[v]
                if (x[3] if surely else x[1]) < t
            ]
        )

    def expired(self, h, v, t):
        """At most how many may have. A report is dated no earlier than it was first sent."""
        if not self.expiry or t < self.expiry[0]:
            return 0
        horizon = min(t, self.expiry[1]) - self.expiry[2] + 0.2
        count = self.sent[v].at(horizon + DATE_SLACK_S)
        while count and self.dates.get((0, v, count - 1), 0) > horizon * 1000:
            count -= 1
        return count

    def key(self, h, v, seq):
        return (
            int(
                h == 1
                and seq >= self.base.get(v, 0)
                and (v in self.shift or seq >= self.acked[0, v].at(NEVER))
            ),
            v,
            seq,
        )

    def skip(self, h, v, seq, t, expiry=False, loss=False):
        """The first number from `seq` on whose absence has no excuse."""
        seq = max(seq, self.erased(h, v, t, False), self.expired(h, v, t) if expiry else 0)
        return self.base[v] if loss and h and self.survives[v] <= seq < self.base.get(v, 0) else seq

    def rows(self, e, v, rows, live=True):
        """What holds of any report in any answer."""
        h = self.h(e)
        erased, gone, most = (
            self.erased(h, v, e["t0"], True),
            self.gone[v].at(e["t0"]) * (h == 0),
            self.most(h, v, e["t1"]),
        )
        where = " (in the table)" * (e["e"] == "table")
        for seq, date, n, *named in rows:
            renumbered = h == 1 and v in self.shift and seq >= self.base[v]
            made = seq + renumbered * self.shift.get(v, 0)
            if n != (first_alike(v, made) if self.of["alike"] else made) or seq >= most:
                return self.fail(
                    "reports are the ones that were sent" + where,
                    e,
                    f"van{v}'s number {seq} is its report {n}, and it can have saved {most}",
                )
            if live and seq < erased:
                shut = " (before the restore had returned)" * (h == 1 and e["t0"] < self.restored)
                return self.fail(
                    "erased reports are not given out" + shut,
                    e,
                    f"van{v}'s number {seq} was given, though all below {erased} had been erased",
                )
            if live and seq < gone:
                return self.fail(
                    "expired reports are never served again",
                    e,
                    f"van{v}'s number {seq} was given after a query said kept_from {gone}",
                )
            if self.dates.get(self.key(h, v, seq), date) != date:
                return self.fail(
                    "a report has one date" + where,
                    e,
                    f"van{v}'s number {seq} has {date} and {self.dates[self.key(h, v, seq)]}",
                )
            if named == [False]:
                return self.fail("reports carry their vehicle's name", e, f"van{v}'s number {seq}")
        self.counts["reports in answers"] += len(rows)

    def judge(self):
        for e in (e for e in self.answers if e["e"] != "table"):
            for row in e.get("rows", []):
                if isinstance(row, list):
                    v, (seq, date, *_) = (e["v"], row) if e["e"] == "query" else (row[0], row[1:])
                    self.dates.setdefault(self.key(self.h(e), v, seq), date)
            for van in e["vans"] if e["e"] == "list" else []:
                if van["latest"]:
                    self.dates.setdefault(self.key(self.h(e), van["v"], van["latest"][0]), van["latest"][1])
        for (h, v, seq), date in [] if self.dates_step else self.dates.items():
            sent, acked = (
                self.sent[v].when(seq + 1 + h * self.shift.get(v, 0)),
                self.acked[h, v].when(seq + 1),
            )
            if not sent - DATE_SLACK_S <= date / 1000 <= acked + DATE_SLACK_S:
                self.fail(
                    "a report is dated when it was accepted",
                    {"e": "date", "t1": sent},
                    f"van{v}'s number {seq} is dated {date / 1000 - sent:.1f} s after it was sent, and was acknowledged {acked - sent:.1f} s after",
                )
        self.nonces, self.ranges, self.sealers, self.accepted, self.feeds = {}, {}, {}, {}, {}
        for e in self.answers:
            self.counts[
                e["e"]
                + (
                    f" {e['status']}"
                    if e["e"] == "refused"
                    else f" {e['kind']}"
                    if e["e"] == "fault"
                    else f" {e.get('outcome')}"
                    if e["e"] == "ack"
                    else ""
                )
            ] += 1
            getattr(self, "on_" + e["e"], lambda e, h: None)(e, self.h(e))
        return self

    def on_ack(self, e, h):
        v, (first, end) = e["v"], e.get("saved", (0, 0))
        # Under any two keys and in any two histories, which is more than is promised.
        if self.nonces.setdefault(e["nonce"], e["crc"]) != e["crc"]:
            self.fail("no nonce is used twice", e, "two different acks have it")
        # A salt would hide a range that was granted twice, so that is judged by the counts.
        granted, count, salt = e["nonce"][:12], int(e["nonce"][12:18] or "0", 16), e["nonce"][18:]
        salts = self.ranges.setdefault((h, granted), {})
        step = (count - next(reversed(salts), count)) % COUNTS
        if salts.setdefault(count, salt) != salt or MAX_UNSEEN < step < COUNTS - MAX_UNSEEN:
            self.fail("no range of nonces is granted twice", e, "two processes have counted in it")
        if self.sealers.setdefault((h, granted), e.get("sealer")) != e.get("sealer"):
            self.fail("no range of nonces is granted twice", e, "two servers have sealed with it")
        self.counts["refusals for a second or more"] += e.get("retry_s", 0) >= 1
        if e.get("longer"):
            self.fail("no reply is longer than its packet", e, "this one was")
        for seq in range(first, end):
            if self.accepted.setdefault((h, v, seq), e["nonce"]) != e["nonce"]:
                self.fail("at most once", e, f"two acks say that their packets saved number {seq}")
        if (
            e.get("outcome") == "SAVED"
            and h == 1
            and (e["sent"] < self.disaster or e["t1"] < self.of["restoring"][0]["t1"])
        ):
            self.fail("a restored group takes nothing of the lost history", e, "a packet was acknowledged")
        if first < end:
            if self.revoked(v, e["sent"], e["t1"])[0]:
                self.fail(
                    "a revoked vehicle saves nothing", e, "this packet was first sent after `revoke` returned"
                )
            if any(r["v"] == v and r["key"] > e["key"] and r["t1"] < e["sent"] for r in self.of["replaced"]):
                self.fail(
                    "a replaced key saves nothing",
                    e,
                    "this packet was first sent after `enroll --replace` returned",
                )
        if e.get("outcome") in ("SAVED", "STALE"):
            age = max(
                [e["sent"] - r["t1"] for r in self.of["rekey"] if r["ok"] and e["epoch_known"] < r["t0"]],
                default=0,
            )
            self.counts["acks to an old key, over 5 s after a rekey"] += age > 5
            if first < end and age > 10:
                self.fail(
                    "an old key lasts 10 s", e, f"it saved a report that was sent {age:.1f} s after the rekey"
                )
        if (
            e.get("outcome") == "REVOKED"
            and not self.revoked(v, e["sent"], e["t1"])[1]
            and not any(
                r["v"] == v and r["key"] > e["key"] and r["t0"] < e["t1"] for r in self.of["replaced"]
            )
        ):
            self.fail("only a revoked vehicle is told so", e, "it was not")

    def on_welcome(self, e, h):
        """Its nonces are zeros, so its key must be new."""
        if self.nonces.setdefault(e["ephemeral"], e["crc"]) != e["crc"]:
            self.fail("no welcome's key is used twice", e, "two different welcomes have it")

    def on_border(self, e, h):
        self.counts["reports that were found in their own region"] += e["at_home"]
        if e["abroad"]:
            self.fail("reports stay in their region", e, "some are abroad")

    def on_query(self, e, h):
        v, ask, end, rows = e["v"], e["ask"], e["end"], [row for row in e["rows"] if isinstance(row, list)]
        least, most, timed = (
            self.least(h, v, e["t0"]),
            self.most(h, v, e["t1"]),
            "since_ms" in ask or "until_ms" in ask,
        )
        self.rows(e, v, rows)
        may_end_early = "until_ms" in ask or timed and self.dates_step
        if end is not None and not (0 if may_end_early else least) <= end <= most:
            self.fail("a query has no gaps", e, f"its end is {end}, and the count was from {least} to {most}")
        told, expected = 0, None
        for row in e["rows"]:
            if isinstance(row, dict):
                told = row["kept_from"]
                expected = expected and max(expected, told)
                if told > self.skip(h, v, 0, e["t1"], expiry=True, loss=h == 1):
                    self.fail(
                        "only what was erased or has expired is gone",
                        e,
                        f"kept_from is {told}, and at most {self.erased(h, v, e['t1'], False)} were erased and {self.expired(h, v, e['t1'])} expired",
                    )
                if row.get("erased") and not self.erased(h, v, e["t1"], False):
                    self.fail("only what was erased or has expired is gone", e, "it says erased")
                if told > self.erased(h, v, e["t1"], False):
                    self.gone[v].add(e["t1"], told)
            elif expected not in (None, row[0]):
                return self.fail("a query has no gaps", e, f"{row[0]} came in the place of {expected}")
            else:
                expected = row[0] + 1
        have = {row[0] for row in rows}
        is_whole = (end is None or not rows or rows[-1][0] + 1 >= end) and len(rows) < ask.get("limit", NEVER)
        stop = min(least if is_whole else rows[-1][0], ask.get("until", NEVER))
        start = (
            ask.get("from", 0)
            if "last" not in ask
            else max(0, (end if end is not None else rows[-1][0] + 1 if rows else most) - ask["last"])
        )
        within = lambda date: date is not None and ask.get("since_ms", 0) <= date < ask.get("until_ms", NEVER)
        wanted = [
            seq for seq in range(start, stop) if not timed or within(self.dates.get(self.key(h, v, seq)))
        ]
        if missing := [seq for seq in wanted if seq >= told and seq not in have]:
            self.fail(
                "a span has every report within it" if timed else "a query has no gaps",
                e,
                f"it lacks {len(missing)} from number {missing[0]}, and has {len(rows)}, with kept_from {told}",
            )
        # Where dates have stepped, the run has others too, and `from` or an erasure may make one of them the first.
        may_begin_outside = self.dates_step and rows and rows[0][0] in (ask.get("from"), told)
        if rows and (
            rows[0][0] < start
            or rows[-1][0] >= ask.get("until", NEVER)
            or len(rows) > ask.get("limit", NEVER)
            or timed
            and not ((within(rows[0][1]) or may_begin_outside) and (within(rows[-1][1]) or not is_whole))
        ):
            self.fail("a query gives only what was asked for", e, f"it runs from {rows[0]} to {rows[-1]}")
        if (
            wanted
            and wanted[0] < self.erased(h, v, e["t0"], True)
            and wanted[0] >= self.expired(h, v, e["t1"])
            and not any(isinstance(row, dict) and row.get("erased") for row in e["rows"])
        ):
            self.fail("a query for erased reports says so", e, f"it wanted number {wanted[0]}")

    def about(self, e, h, v, van):
        least, most, (surely, maybe) = (
            self.least(h, v, e["t0"]),
            self.most(h, v, e["t1"]),
            self.revoked(v, e["t0"], e["t1"]),
        )
        if h == 1 and e["t0"] < self.restored:
            return
        if (
            not least <= van["reports"] <= most
            or van["name"] != self.vans[v]["name"]
            or (not maybe if van["revoked"] else surely)
        ):
            self.fail(
                "counts, names and revocations are right", e, f"{van}: its count was from {least} to {most}"
            )

    def on_summary(self, e, h):
        if h == 1 and e["t0"] < self.restored:
            return
        if not e["answer"]:
            return self.fail("counts, names and revocations are right", e, "a registered vehicle is unknown")
        self.about(e, h, e["v"], e["answer"])
        if (
            not self.erased(h, e["v"], e["t0"], True)
            <= e["answer"]["erased"]
            <= self.erased(h, e["v"], e["t1"], False)
        ):
            self.fail(
                "counts, names and revocations are right",
                e,
                f"from {self.erased(h, e['v'], e['t0'], True)} to {self.erased(h, e['v'], e['t1'], False)} were erased",
            )

    def on_found(self, e, h):
        if e["answer"] != {"session": self.vans[e["v"]]["session"], "registered": True} and not (
            h == 1 and e["t0"] < self.restored
        ):
            self.fail("counts, names and revocations are right", e, "a name does not lead to its session")

    def on_list(self, e, h):
        times = Counter(van["session"] for van in e["vans"])
        for v, about in self.vans.items():
            if (
                times[about["session"]] > 1
                or about["t1"] < e["t0"]
                and v in e.get("only", self.vans)
                and not times[about["session"]]
                and not (h == 1 and e["t0"] < self.restored)
            ):
                self.fail(
                    "the list has each vehicle once", e, f"van{v} is there {times[about['session']]} times"
                )
        for van in (van for van in e["vans"] if van["v"] is not None):
            v, last, why = van["v"], van["reports"] - 1, van.get("missing")
            self.about(e, h, v, van)
            self.rows(e, v, [van["latest"]] if van["latest"] else [])
            self.counts[f"latest: {why or 'given'}"] += 1
            is_right = {
                None: last < 0 or van["latest"] and van["latest"][0] == last,
                "unavailable": True,
                "erased": last < self.erased(h, v, e["t1"], False),
                "expired": last < self.expired(h, v, e["t1"]),
                "lost": h == 1 and self.survives[v] <= last < self.base.get(v, 0),
            }[why]
            if not is_right:
                self.fail("latest is the very last report", e, str(van))

    def on_feed_begins(self, e, h):
        self.feeds[e["id"]] = (
            copy.deepcopy(self.feeds[e["parent"]])
            if e["parent"]
            else {"since": e["since"], "next": {}, "told": 0, "again": False, "loss": False, "given": {}}
        )

    def on_feed_told(self, e, h):
        feed = self.feeds[e["id"]]
        feed.update({"loss": True} if e["of"] == "Lost" else {"told": e["t1"], "again": True})

    def owed(self, feed, e, h, v, stop):
        """The first number below `stop` that this reader should have had, or None."""
        seq = self.skip(
            h,
            v,
            max(feed["next"].get(v, 0), self.expired(h, v, feed["told"])),
            e["t1"],
            v not in feed["next"],
            feed["loss"],
        )
        while (
            seq < stop
            and v not in feed["next"]
            and feed["since"]
            and self.dates.get(self.key(h, v, seq), 0) < feed["since"]
        ):
            seq = self.skip(h, v, seq + 1, e["t1"], loss=feed["loss"])
        return seq if seq < stop else None

    def on_page(self, e, h):
        feed, by_van = self.feeds[e["id"]], defaultdict(list)
        if feed["given"].get(e["cursor"], h) != h:
            feed["void"] = True
            self.fail("a cursor from another history is refused", e, "it was answered")
        feed["given"].pop(e["cursor"], None)
        feed["given"].update({cursor: h for cursor in e["next"]})
        if feed.setdefault("h", h) != h:
            feed["void"] = True
        for v, *row in e["rows"]:
            by_van[v].append(row)
            if feed.get("void") or row[0] == feed["next"].get(v):
                pass
            elif row[0] < feed["next"].get(v, 0):
                if feed["again"]:  # it has started again from a date, so it may meet some again
                    continue
                self.fail(
                    "the feed gives each report once, in order",
                    e,
                    f"van{v}'s number {row[0]} came after {feed['next'][v] - 1}",
                )
            elif (seq := self.owed(feed, e, h, v, row[0])) is not None:
                self.fail(
                    "the feed skips nothing in silence",
                    e,
                    f"van{v}'s number {row[0]} came, but not {seq} (since {feed['since']}, last given {feed['next'].get(v, 0) - 1})",
                )
            feed["next"][v] = row[0] + 1
        for v, rows in by_van.items():
            self.rows(e, v, rows)

    def on_caught_up(self, e, h):
        feed = self.feeds[e["id"]]
        feed["again"] = False
        for v in e.get("only", self.vans) if not feed.get("void") else []:
            if (seq := self.owed(feed, e, h, v, self.least(h, v, e["t0"]))) is not None:
                self.fail(
                    "the feed skips nothing in silence",
                    e,
                    f"it has caught up without van{v}'s number {seq} (since {feed['since']}, last given {feed['next'].get(v, 0) - 1})",
                )
                feed["next"][v] = self.least(h, v, e["t0"])

    def whole(
        self, promise, e, h, acked_by, since=0, until=NEVER, loss=False, live=True, repeats=False, expiry=True
    ):
        by_van = defaultdict(list)
        for v, *row in e["rows"]:
            by_van[v].append(row)
        for v in self.vans:
            self.rows(e, v, by_van[v], live)
            have = {row[0] for row in by_van[v]}
            if len(have) < len(by_van[v]) and not repeats:
                self.fail(promise, e, f"it has some of van{v}'s reports twice")
            if any(not since <= row[1] < until for row in by_van[v]):
                self.fail(promise, e, f"it has some of van{v}'s reports from outside its span")
            first = self.skip(h, v, 0, e["t1"], expiry, loss)
            is_lost = lambda seq, v=v: loss and h and self.survives[v] <= seq < self.base.get(v, 0)
            is_due = lambda seq, v=v: (
                (since, until) == (0, NEVER) or since <= self.dates.get(self.key(h, v, seq), -1) < until
            )
            if missing := [
                seq
                for seq in range(first, self.least(h, v, acked_by) if acked_by else 0)
                if seq not in have and not is_lost(seq) and is_due(seq)
            ]:
                self.fail(
                    promise,
                    e,
                    f"it lacks {len(missing)} of van{v}'s reports, from number {missing[0]} to {missing[-1]}",
                )

    def on_export(self, e, h):
        self.whole(
            "an export has every report once", e, h, e["t0"], e["since"] or 0, e["until"] or NEVER, e["skips"]
        )

    def on_feed_file(self, e, h):
        self.whole(
            "`feed --cursors` gives each report at least once",
            e,
            h,
            e["t0"],
            loss=True,
            live=False,
            repeats=True,
            expiry=h == 1,
        )

    def on_topic(self, e, h):
        self.whole(
            "the sink gives each report once, in order", e, h, e["t0"], loss=True, live=False, expiry=h == 1
        )
        if [row[:2] for row in sorted(e["rows"], key=lambda row: row[0])] != sorted(
            row[:2] for row in e["rows"]
        ):
            self.fail("the sink gives each report once, in order", e, "some are out of order")

    def may_be_a_lost_historys_table(self, e):
        """It is, until its keeper has made a round."""
        return e["e"] == "table" and (
            e["t0"] < self.restored + 10 if self.h(e) else e["t0"] > self.disaster and not e.get("archived")
        )

    def on_table(self, e, h):
        if self.may_be_a_lost_historys_table(e):
            return
        self.whole("the table has each archived report once", e, h, e.get("whole"), loss=True, live=False)
        for purge in self.of["purged"]:
            below = (
                purge["below"] if self.h(purge) == h else min(purge["below"], self.base.get(purge["v"], 0))
            )
            if (
                purge["t1"] < e["t0"]
                and (h == self.h(purge) or e.get("whole"))
                and any(row[0] == purge["v"] and row[1] < below for row in e["rows"])
            ):
                self.fail(
                    "a purge destroys the bytes (in the table)",
                    e,
                    f"the table has van{purge['v']}'s reports from below {below}",
                )
        if len({van["session"] for van in e["vans"]}) < len(e["vans"]):
            self.fail("the table has each vehicle once", e, "one is there twice")
        listed = {van["v"]: van for van in e["vans"]}
        for v in self.vans if e.get("whole") else []:
            van = listed.get(v)
            if self.vans[v]["t1"] < e["whole"] and not (
                van
                and van["name"] == self.vans[v]["name"]
                and van["revoked"] == bool(self.revoked(v, e["t0"], e["t1"])[0])
                and self.erased(h, v, e["whole"], True)
                <= van["erased_below"]
                <= self.erased(h, v, e["t1"], False)
            ):
                self.fail("the table has each vehicle once", e, f"van{v} is {van}")

    def on_purged(self, e, h):
        self.counts["purges whose bytes had been found beforehand"] += e["seen_before"]
        if found := [
            [server, path]
            for server, path in e["found"]
            if (not path.startswith("log/") or server in e["holders"])
            and server not in e["removed"]  # erasure leaves those disks for the operator to wipe
        ]:
            if not all(
                f" {server}" in e["out"].split("their bytes are gone")[-1] for server, _ in found
            ):  # it names a former holder that is down
                self.fail("a purge destroys the bytes", e, f"they are in {found}")

    def has_kept(self, v: int | None, after_ms: int, before_ms: int) -> bool:
        """Whether some answer gave a report of that vehicle's from the first history, dated between those times."""
        return any(key[:2] == (0, v) and after_ms < date < before_ms for key, date in self.dates.items())

    def repeats_an_erasure(self, e, h):
        """openapi.yaml gives a 409 to a call for all of a vehicle's reports, if it has not reported since they were erased."""
        v = next((v for v, it in self.vans.items() if f"/{it['session']}/erase" in e["url"]), None)
        *earlier, call = [it for it in self.of["erasing"] if it["v"] == v and it["t1"] < e["t1"]] or [None]
        is_retry = lambda it: it["status"] in (0, 503) and call["t1"] < it["t0"] and it["t1"] < e["t0"]
        took_as_many = lambda it: it["below"] is None or it["below"] >= (call["below"] or 0)
        return (
            call
            and (call["below"] or 0) >= self.least(h, v, e["t0"])
            and (any(map(took_as_many, earlier)) or any(map(is_retry, self.of["refused"])))
        )

    def on_refused(self, e, h):
        if not e["status"] or not (problem := problem_in(e)) or e["status"] == 403 and "only" in e:
            return  # See rules/errors.py and rules/limits.py.
        if e["status"] == 409 and "erased already" in problem["error"] and self.repeats_an_erasure(e, h):
            return
        refusal = json.dumps(problem.get("refusal"))
        if e["status"] == 410 and "Lost" in refusal:
            v, ask = e.get("v"), e.get("ask", {})
            if "id" in e and not isinstance(problem["refusal"]["Lost"]["resume"], str):
                self.fail(
                    "a refusal of the feed carries the cursor to go on from", e, "its `resume` is no cursor"
                )
            if "id" in e and any(loss["t1"] < e["t1"] for loss in self.of["unsafe_recovery"]):
                return  # A cursor may be beyond the cut. The reader is still owed every report.
            since, until = ask.get("since_ms", e.get("since")), ask.get("until_ms")
            gap = problem["refusal"]["Lost"]["gap"]
            if (since or until) and (since or 0) < gap["until"] and gap["from"] < (until or NEVER):
                ends = [it["t1"] for it in self.of["unsafe_recovery_ended"] if it["t0"] < e["t1"]]
                if not self.dates_step and self.has_kept(v, gap["from"], gap["until"]):
                    ends = []  # A recovery's span begins after the last report that it kept.
                if any(gap["until"] <= 1000 * it + self.date_error_ms for it in ends):
                    return  # It asked for dates that an unsafe recovery may have lost.
            is_sure = v is not None and not {"since_ms", "until_ms", "last"} & set(ask)
            start = self.skip(h, v, ask.get("from", 0), e["t1"], expiry=True) if is_sure else 0
            stop = max(start + 1, min(ask.get("until", NEVER), start + ask.get("limit", NEVER)))
            if h == 0 or is_sure and (stop <= self.survives[v] or ask.get("from", 0) >= self.base.get(v, 0)):
                self.fail(
                    "acknowledged reports stay readable",
                    e,
                    f"history is said to be lost (readable below {self.survives[v]} and from {self.base.get(v)})",
                )
        elif (
            e["status"] == 410
            and not (self.expiry and self.expiry[0] < e["t1"])
            or e["status"] == 409
            and not (h and "OtherHistory" in refusal)
            or e["status"] not in (409, 410, 503)
        ):
            self.fail(f"no error but 503 without cause ({e['status']})", e, "nothing explains it")

    def on_command(self, e, h):
        if e["args"][0] == "restore" and e["ok"]:
            since = datetime.fromisoformat(re.search(r"--since (\S+)Z", e["out"])[1] + "+00:00").timestamp()
            if missed := [
                (v, seq)
                for (of, v, seq), date in self.dates.items()
                if of == 1 and v in self.shift and date < since * 1000
            ]:
                self.fail(
                    "a reader that goes on from the time that `restore` gives misses nothing",
                    e,
                    f"{len(missed)} new reports are dated before it",
                )

    def on_counted(self, e, h):
        self.counts.update(e["totals"])

    def on_copies(self, e, h):
        self.counts["times that three copies went at once"] += len(e["hosts"]) == 3

    def on_stuck(self, e, h):
        self.broken["everything recovers by itself"].append(f"history {h}: {e['text']}\n{e['status']}")

    def on_unread(self, e, h):
        self.counts["looks for unread messages"] += 1
        if any(e["counts"].values()):
            self.broken["each release reads what the other sends"].append(
                f"{e['t1'] - self.began:.2f} s: server {e['server']} counted {e['counts']}"
            )

    def on_exited(self, e, h):
        self.broken["no server crashes"].append(f"server {e['server']}: {e['code']}: {e['log']}")
