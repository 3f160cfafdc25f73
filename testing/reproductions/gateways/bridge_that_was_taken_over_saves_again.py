"""A second bridge takes the broker's queue over, and the first exits with a message in hand. The second saves that, and so
does the first at its next start. It must be listed."""

import base64
import itertools
import json
import signal
import time
from collections import Counter
from pathlib import Path

from group import Group, need, verdict, wait_for
from mqtt import Broker

group = Group([2, 2, 1]).found()
broker = Broker(group, "van")


def start(name):
    broker.rejects = Path(f"{group.root}/{name}.jsonl")
    return broker.bridge()


def pass_on(text):
    broker.publish("fleet/van/reports", text)
    wait_for(text, lambda: text in group.run("query", "van").stdout)


first = start("first")
pass_on("at-0")
pass_on("at-1")
first.send_signal(signal.SIGSTOP)
# A bridge's number is the second after its start, or one of the next few if answers to its claim were lost.
(journal,) = Path(group.root).glob("first.*.journal")
parts = [it["Sending"][0] for it in map(json.loads, journal.read_text().splitlines()) if "Sending" in it]
wait_for("a later second", lambda: time.time() >= parts[-1]["writer"])
second = start("second")
pass_on("at-2")
second.send_signal(signal.SIGSTOP)
first.send_signal(signal.SIGCONT)
said = "".join(itertools.takewhile(lambda it: "subscribed" not in it, first.stderr))
broker.publish("fleet/van/reports", "at-3")
need(
    first.wait(120) == 1 and "taken over" in said + first.stderr.read(), "the first bridge was not taken over"
)
second.send_signal(signal.SIGCONT)
pass_on("at-4")
second.terminate()
second.wait()
start("first")
pass_on("at-5")

saved = group.must("query", "van").split()
lines = [line for it in Path(group.root).glob("*.doubtful") for line in it.read_text().splitlines()]
listed = Counter(base64.b64decode(json.loads(it)["payload"]).decode() for it in lines)
published = Counter(f"at-{it}" for it in range(6))
verdict(
    published - Counter(saved) or Counter(saved) - published - listed,
    f"the van has {saved}, and {list(listed)} are listed",
)
