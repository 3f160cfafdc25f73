"""Mosquitto crashes and goes back to its last save, so it gives a new message the id of an equal one that the bridge has
saved. The bridge, which is waiting for the group, is killed before it notes that. The message must be saved and flagged."""

import signal
from pathlib import Path

from group import Group, need, verdict
from mqtt import Broker
from stores_rig import until

group = Group([2, 2, 1]).found()
settings = f"persistence true\npersistence_location {group.root}/\nlog_type all\n"
broker, journal = Broker(group, "van", settings=settings), Path(f"{group.root}/journal")
options = "fleet/+/door", "--journal", journal


def await_log(text):
    need(any(text in line for line in broker.log), f"the broker never said {text}")


def pass_on(text):
    broker.publish("fleet/van/door", text)
    await_log("Received PUBACK")


bridge = broker.bridge(*options)
pass_on("first")
pass_on("second")
broker.process.send_signal(signal.SIGUSR1)
need(until(Path(f"{group.root}/mosquitto.db").exists, 120), "the broker's save")
pass_on("open")
noted = len(journal.read_text())
with group.paused():
    broker.publish("fleet/van/door", "shut")
    need(until(lambda: "Sending" in journal.read_text()[noted:], 120), "the part to be noted")
    broker.process.kill()
    broker.process.wait()
    broker.start()
    broker.publish("fleet/van/door", "open")
    await_log("Sending PUBLISH")
    bridge.kill()
    bridge.wait()

broker.bridge(*options)
broker.publish("fleet/van/door", "end")
need(until(lambda: "end" in broker.await_reports("van", "end"), 120), "the last message")
saved, flagged = (
    broker.await_reports("van", "end"),
    Path(f"{broker.rejects}.doubtful").read_text().count("\n"),
)
published = ["first", "second", "open", "shut", "open", "end"]
verdict(saved != published or flagged != 1, f"the van has {saved}, and {flagged} are flagged")
