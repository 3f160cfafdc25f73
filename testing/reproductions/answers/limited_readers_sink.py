"""A sink runs with a reader that is limited to one van. The argument chooses the case.

lanes     Its `--metrics-file` must have all 12 lanes, though most have no vehicle of its.
blackout  It runs through a blackout. Its van is parked, and another's reports are saved, read past, and expire. It must
          start again, having missed nothing, and its van's next record must still tell of the blackout."""

import atexit
import json
import os
import socket
import subprocess as sp
import sys
import time
from pathlib import Path

import noida_db
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from group import need, verdict, wait_for
from rig import Rig

os.environ["PATH"] += os.pathsep + os.path.dirname(os.environ["WRENFIELD_KAFKA"])
group = Rig([2, 2, 1]).found()
group.must("enroll", "van")
group.must("enroll", "other")
need(group.send("van", ["here"], 1), "the report was not saved")
Path(f"{group.root}/vans.csv").write_text("name\nvan\n")
group.must("credential", "issue", "reader", "acme", "--vehicles", f"{group.root}/vans.csv")


def start(name, *command):
    log = open(f"{group.root}/{name}.log", "w")
    process = sp.Popen(command, stdout=log, stderr=log)
    atexit.register(process.kill)
    return process


with socket.create_server(("127.0.0.1", 0)) as free:
    port = free.getsockname()[1]
program, brokers = Path(noida_db.__file__).with_name("noida-db"), f"127.0.0.1:{port}"
start(
    "broker",
    program,
    "start",
    "--only",
    "kafka",
    "--kafka-port",
    str(port),
    "--data-dir",
    f"{group.root}/broker",
)
wait_for("the broker", lambda: "Ctrl-C" in Path(f"{group.root}/broker.log").read_text())
settings = {"bootstrap.servers": brokers, "log_level": 0}
admin = AdminClient(settings)
admin.create_topics([NewTopic("reports", 1)])["reports"].result()
consumer = Consumer({**settings, "group.id": "test", "enable.auto.commit": False})
consumer.assign([TopicPartition("reports", 0, 0)])

metrics = Path(f"{group.root}/sink.prom")
options = "--brokers", brokers, "--topic", "reports", "--metrics-file", metrics
command = group.command("sink", "kafka", *options, "--credentials", f"{group.dir}/credentials/acme.reader")
sink = start("sink", *command)


def next_record():
    """None if the sink has ended."""
    deadline = time.monotonic() + 120
    while sink.poll() is None:
        need(time.monotonic() < deadline, "no record came")
        if (record := consumer.poll(1)) and not record.error():
            return json.loads(record.value())


need(next_record(), "the sink has ended")
if sys.argv[1] == "lanes":
    lanes = lambda: metrics.read_text().count("lane=") if metrics.exists() else 0
    deadline = time.monotonic() + 90
    while lanes() < 12 and time.monotonic() < deadline:
        time.sleep(0.5)
    verdict(lanes() < 12, f"the file has {lanes()} of 12 lanes")

group.power_off(*group.servers)
time.sleep(2)
group.start(1, 2, 3, 4, 5)
group.await_health()
need(group.send("other", ["elsewhere"], 1), "the other report was not saved")
saved_s = time.time()


def has_read_past_it():
    dates = [float(it.split()[-1]) for it in metrics.read_text().splitlines() if "lane=" in it]
    return min(dates, default=0) > saved_s + 2


wait_for("the sink to read past that report", lambda: metrics.exists() and has_read_past_it(), 120)
group.must("retain", "10s", "--yes")
group.must("compact")
wait_for("that report to expire", lambda: "expired" in group.run("query", "other").stderr, 120)
group.must("retain", "1h", "--yes")
need(sink.poll() is None, "the sink has not run all the time")
sink.terminate()
need(sink.wait() == 0, "the sink did not stop cleanly")

sink = start("sink", *command)
need(group.send("van", ["awake"], 1), "the last report was not saved")
record = next_record()
verdict(
    not record or not record.get("unconfirmed_after_ms"),
    f"after a restart the sink gave {record}, and said {Path(group.root, 'sink.log').read_text()[:200]!r}",
)
