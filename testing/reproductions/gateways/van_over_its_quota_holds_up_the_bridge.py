"""A van is minutes over its quota. The bridge must say so, go on saving a bus's messages, and heed SIGTERM, even while the
group does not answer. Once the quota is raised, each message must be saved once, in order, and none listed."""

import threading
from pathlib import Path

from group import Group, verdict, wait_for
from mqtt import Broker
from stores_rig import until

group = Group([2, 2, 1]).found()
broker, published, said = Broker(group, "van", "bus"), {"van": [], "bus": []}, []
group.must("quota", "--reports-per-s", 1, "--backlog", 100, "--yes")


def start():
    bridge = broker.bridge()
    threading.Thread(target=said.extend, args=[bridge.stderr], daemon=True).start()
    return bridge


def publish(name, count):
    for _ in range(count):
        published[name].append(f"{name}-{len(published[name])}")
        broker.publish(f"fleet/{name}/reports", published[name][-1])


def expect(what, is_true):
    if not until(is_true, 90):
        verdict(True, f"the bridge did not {what}")


def has_all(name):
    return group.await_count(name, 1) >= len(published[name])


def stop(bridge):
    bridge.terminate()
    expect("heed SIGTERM", lambda: bridge.poll() == 0)


def pass_the_van():
    publish("van", 10)
    publish("bus", 1)
    expect("save the bus's message", lambda: has_all("bus"))


bridge = start()
for _ in range(3):
    publish("bus", 1)
    wait_for("the bus's first messages", lambda: has_all("bus"))
publish("van", 1000)
pass_the_van()
expect("say what waits", lambda: any("still trying" in it for it in said))
stop(bridge)

bridge = start()
pass_the_van()
with group.paused():
    publish("bus", 1)
    stop(bridge)
group.await_health()

bridge = start()
pass_the_van()
group.must("quota", "--reports-per-s", 1000, "--backlog", 50_000, "--yes")
expect("heed the new quota", lambda: has_all("van"))
saved = {name: group.must("query", name).split() for name in published}
listed = Path(f"{broker.rejects}.doubtful").read_text().count("\n")
verdict(
    saved != published or listed,
    f"{[sum(map(len, it.values())) for it in (published, saved)]} were published and saved, and {listed} listed",
)
