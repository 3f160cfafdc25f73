"""A tool that rotates logs sends SIGHUP, SIGUSR1 and SIGUSR2 to a server, the router, the table's keeper and a feed.
None may end, and SIGTERM must still stop each."""

import atexit
import signal
import subprocess as sp
import time
from pathlib import Path

from group import Group, verdict
from restore_rig import wait_for

group = Group([2, 2, 1]).found()
group.must("enroll", "van")
store, router = Path(group.root, "store"), Path(group.root, "router.toml")
store.mkdir()
group.must("archive", "set", f"file://{store}", "--yes")
router.write_text(f'listen = "{group.net}.9:27100"\ncontrol = "{group.net}.9:27101"\n')
assert group.send("van", ["before"], 1)


def start(*arguments, says):
    output = Path(group.root, arguments[0])
    process = sp.Popen(group.command(*arguments), stdout=output.open("a"), stderr=sp.STDOUT)
    atexit.register(process.kill)
    wait_for(f"{arguments[0]} to start", lambda: says in output.read_text())
    return process


services = {
    "server": group.servers[1],
    "router": start("router", "--config", router, says="INFO"),
    "table": start("table", f"file://{store}", "--every", "1s", says="group-"),
    "feed": start("feed", "--follow", says='"seq":0'),
}
for number in signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2:
    for process in services.values():
        process.send_signal(number)
    time.sleep(0.5)
    if ended := [name for name, process in services.items() if process.poll() is not None]:
        verdict(True, f"{number.name} ended {ended}")
assert group.send("van", ["after"], 1)
wait_for("the feed to go on", lambda: '"seq":1' in Path(group.root, "feed").read_text())
for process in services.values():
    process.terminate()
codes = {name: process.wait(60) for name, process in services.items()}
verdict(not set(codes.values()) <= {0, -signal.SIGTERM}, f"after all three signals, SIGTERM gave {codes}")
