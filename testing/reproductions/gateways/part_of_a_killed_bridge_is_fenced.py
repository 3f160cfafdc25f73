"""A bridge is killed with a part under way, and another takes the van over before it starts again. Nothing can then say
whether that part was saved. Its message must not be lost, and must be flagged. No other message may be."""

import base64
import json
import time
from pathlib import Path

from group import Group, need, verdict
from mqtt import Broker
from stores_rig import until

group = Group([2, 2, 1]).found()
broker, journal = Broker(group, "van"), Path(f"{group.root}/doors.journal")
doors = "fleet/+/door", "--journal", journal
first = broker.bridge(*doors)
broker.publish("fleet/van/door", "open")
need(until(lambda: "Acknowledging" in journal.read_text(), 120), "the first message")
noted = len(journal.read_text())
with group.paused():
    broker.publish("fleet/van/door", "shut")
    need(until(lambda: "Sending" in journal.read_text()[noted:], 120), "the part to be noted")
    first.kill()
    first.wait()
# A bridge's number is the second after its start, or the one after that if the answer to its claim was lost.
parts = [it["Sending"][0] for it in map(json.loads, journal.read_text().splitlines()) if "Sending" in it]
until(lambda: time.time() >= parts[-1]["writer"], 60)
rival = broker.bridge("fleet/+/ignition")
broker.publish("fleet/van/ignition", "on")
need(until(lambda: "on" in broker.await_reports("van", "on"), 120), "the takeover")
rival.terminate()
rival.wait()

broker.bridge(*doors)
broker.publish("fleet/van/door", "end")
need(until(lambda: "end" in broker.await_reports("van", "end"), 120), "the last message")
saved = broker.await_reports("van", "end")
lines = Path(f"{broker.rejects}.doubtful").read_text().splitlines()
flagged = [base64.b64decode(json.loads(it)["payload"]).decode() for it in lines]
allowed = ["open", "on", "shut", "end"], ["open", "shut", "on", "shut", "end"]
verdict(saved not in allowed or flagged != ["shut"], f"the van has {saved}, and {flagged} are flagged")
