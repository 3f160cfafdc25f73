"""A van reports without a break, and readers ask for a span of dates that has not ended. Every clock then steps back by a minute, several times.
No answer may end with a report that is dated outside its span, since it must be the shortest run that has all those within it.

--control: the clocks do not step."""

import subprocess as sp
import sys
import threading
import time

from group import verdict
from https import call, connect
from restore_rig import Fleet

group = Fleet([1] * 5, shim=True).found()
group.enroll("van")
assert group.report("van", ["first"])
path = f"/v1/sessions/{call(group, 1, 'reader', 'GET', '/v1/vehicles/van')[1]['session']}/reports"
van = sp.Popen(
    group.command("send", "van", "--to", group.addresses(1)[0]),
    stdin=sp.PIPE,
    stderr=sp.DEVNULL,
    text=True,
    bufsize=1,
)
is_over, answers, wrong = threading.Event(), [], []


def report():
    while not is_over.wait(0.01):
        van.stdin.write("position\n")


def read(server):
    link = connect(group, server, "reader")
    while not is_over.is_set():
        status, latest = call(group, server, None, "GET", f"{path}?last=1", connection=link)
        if status != 200:
            continue
        since = latest["reports"][0]["received_ms"] - 200
        status, page = call(
            group, server, None, "GET", f"{path}?since_ms={since}&until_ms={since + 20_000}", connection=link
        )
        if status == 200 and page["reports"]:
            answers.append(since)
            if not since <= page["reports"][-1]["received_ms"] < since + 20_000:
                wrong.append(page["reports"][-1]["received_ms"] - since)


threads = [
    threading.Thread(target=report),
    *(threading.Thread(target=read, args=[1 + n % 5]) for n in range(10)),
]
for thread in threads:
    thread.start()
for step in range(1, 9):
    if "--control" not in sys.argv:
        group.dial("clock", -60 * step, 1, 2, 3, 4, 5)
    time.sleep(6)
is_over.set()
for thread in threads:
    thread.join()
van.communicate(timeout=60)
if len(answers) < 100:
    sys.exit("set-up failed: too few queries were answered")
verdict(
    wrong, f"{len(wrong)} of {len(answers)} answers end outside their span, at {wrong[:3]} ms from its start"
)
