"""The bridge is killed amid a backlog, six times, and started again. Each session must be just what its van published.
With `equal`, there are only two different messages."""

import random
import sys
from pathlib import Path

from group import Group, verdict
from mqtt import Broker

group, dice = Group([2, 2, 1]).found(), random.Random(1)
published = {name: [] for name in ("van", "bus", "cab")}
broker = Broker(group, *published)
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)


def publish(name, text):
    broker.publish(f"fleet/{name}/reports", text)
    published[name].append(text)


def await_reports(name, last):
    tries = (broker.await_reports(name, last) for _ in range(6))
    return next((it for it in tries if last in it), [])


def await_all(last):
    for name in published:
        publish(name, last)
    return {name: await_reports(name, last) for name in published}


for run in range(6):
    bridge = broker.bridge()
    # In every other run it has claimed the sessions, so that it is killed while it saves.
    if run % 2 == 0:
        await_all(f"run{run}")
    for nth in range(500):
        publish(dice.choice(list(published)), dice.choice("aaab") if "equal" in sys.argv else f"{run}-{nth}")
    bridge.kill()
    bridge.wait()
broker.bridge()
saved = await_all("end")
flagged = it.read_text() if (it := Path(f"{broker.rejects}.doubtful")).exists() else ""
counts = [sum(map(len, it.values())) for it in (published, saved)]
verdict(saved != published or bool(flagged), f"{counts} were published and saved, and {flagged!r} flagged")
