"""What clients sent and got back, and what was done to the servers meanwhile.

Whatever goes out is timed before it is sent, and whatever comes in after it has arrived. So a busy
machine can hide a broken promise from the checker, but cannot make it see one.
"""

from collections import defaultdict
from typing import NamedTuple

from wire import Ack, Clock, Epoch, Position


class Made(NamedTuple):
    """A vehicle that follows the rules made a report."""

    at: float
    session: int
    report: bytes


class Granted(NamedTuple):
    """A welcome gave a ticket, and with it a generation."""

    at: float
    session: int
    ticket: bytes
    series: int
    clock: Clock
    period_s: float

    def end_of(self, period):
        """By when that period had certainly ended."""
        return self.clock.arrived + self.clock.ends_in_s + (period - self.clock.epoch.period) * self.period_s


class Sent(NamedTuple):
    """One packet, or an attacker's copies of it."""

    at: float
    session: int
    ticket: bytes
    number: int
    epoch: Epoch
    first: int
    reports: list[bytes]
    size: int
    to: list[str]


class Answered(NamedTuple):
    at: float
    session: int
    ticket: bytes
    ack: Ack
    size: int
    by: str


class Welcomed(NamedTuple):
    at: float
    ephemeral_key: bytes


class Read(NamedTuple):
    """A query that was answered, with all its pages."""

    began: float
    at: float
    session: int
    by: str
    first: int
    limit: int | None
    reports: list[tuple[int, bytes]]
    end: int
    expired: bool = False  # the reports that were asked for had, so `first` is the oldest that is kept


class Refused(NamedTuple):
    """A call to the API was answered with 503."""

    at: float
    by: str
    retry_after: str | None  # the header
    overloaded: dict | None  # what the body says, if that is the reason


class History(NamedTuple):
    """A whole session, read once everything has healed and gone quiet."""

    at: float
    session: int
    reports: list[tuple[int, bytes]]
    drained: bool  # its vehicle follows the rules and holds nothing more
    was_named_as_lost: bool = False  # by an unsafe recovery, so its beginning is from an earlier read


class Fed(NamedTuple):
    """All that one reader of the feed was given of a session, from before the first fault."""

    at: float
    session: int
    reports: list[tuple[int, bytes]]


class Held(NamedTuple):
    """A run of one session's reports on one disk."""

    end: Position = Position()
    first: int = 0
    shards: tuple = ()  # as `inspect --flushes` gives them


class Disks(NamedTuple):
    """What every disk held after all lost power at once."""

    at: float
    sites: dict[str, int]
    holds: dict[str, dict[int, Held]]


class BlackedOut(NamedTuple):
    """No server was running."""

    at: float


class Verdict(NamedTuple):
    """The first word of `status`."""

    began: float
    at: float
    condition: str
    routes_are_right: bool  # `status` cannot know if they lead to servers that have left


class Queried(NamedTuple):
    """A query that followed a `healthy`, and was repeated until it was answered or its time was up."""

    began: float  # when `status` was asked
    at: float
    session: int
    by: str
    answered: bool


class Calm(NamedTuple):
    """No fault or overload was in force between these times, or had been for a while before."""

    began: float
    at: float
    unanswered_queries: int


class Rekeyed(NamedTuple):
    began: float
    at: float
    series: int  # once it is done


class Revoked(NamedTuple):
    at: float
    session: int


class Split(NamedTuple):
    """Some of a root's sessions are now told apart by this many of their lowest bits."""

    at: float
    root: int
    depth: int


class Homed(NamedTuple):
    """A vehicle was enrolled in a site of this region. The sites that name none make one together."""

    at: float
    session: int
    region: str | None


class Found(NamedTuple):
    """The files of a disk or an archive hold some of these sessions' reports."""

    at: float
    place: str
    region: str | None
    sessions: set[int]


class Retained(NamedTuple):
    """From now on reports of this age may expire."""

    at: float
    age_s: float


class Abandoned(NamedTuple):
    """These shards lost three replicas. What they said between these times, only those may have known."""

    began: float
    at: float
    shards: set[int]


class Paused(NamedTuple):
    """The server certainly ran no code between these times."""

    began: float
    at: float
    host: str


class Fault(NamedTuple):
    at: float
    kind: str
    hosts: list[str]


class Tried(NamedTuple):
    """A claim that a scenario put to the test by itself."""

    at: float
    promise: str
    held: bool
    what: str


class Record:
    def __init__(self, events=()):
        self._by_kind = defaultdict(list)
        for event in events:
            self.add(event)

    def add(self, event):
        self._by_kind[type(event)].append(event)

    def __getitem__(self, kind):
        return self._by_kind[kind]

    def replacing(self, old, *new):
        """A copy with other events in place of one."""
        kind = type(old)
        return self.with_only(kind, [e for event in self[kind] for e in (new if event is old else [event])])

    def with_only(self, kind, events):
        """A copy with these as its events of one kind."""
        copy = Record()
        copy._by_kind.update(self._by_kind | {kind: events})
        return copy

    def write(self, path):
        events = sorted((event for kind in self._by_kind.values() for event in kind), key=lambda e: e.at)
        with open(path, "w") as file:
            file.writelines(f"{event}\n" for event in events)
