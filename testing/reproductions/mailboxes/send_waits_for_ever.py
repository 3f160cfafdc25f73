"""`command send --wait` must heed a signal, and must end at the expiry of a command that its van has only stored."""

import json
import subprocess as sp
import sys
from pathlib import Path

sys.path.insert(1, "examples/python")
from handshake import Credentials
from inbox import Inbox
from vehicle import Vehicle

from group import TIMED_OUT, Group, verdict
from one_vehicle import drive

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
brief = "command", "send", "van", "--key", "brief", "--payload", "read", "--expires", "20s"
group.must(*brief)
credentials = json.load(open(f"{group.dir}/vehicles/van/credentials.json"))
van = Vehicle(Credentials.from_json(credentials), inbox=Inbox(is_waiting=True))
drive(group, van, lambda: van.inbox.command and not van.inbox.request())
waited = group.run(*brief, "--wait", timeout=90)
print(waited)

Path(fleet := f"{group.root}/fleet.csv").write_text("name\nvan\n")
rollout = "command", "send", "--vehicles", fleet, "--payload", "update", "--wait"
with sp.Popen(group.command(*rollout), stderr=sp.PIPE, text=True) as waiting:
    assert any("and waiting" in line for line in waiting.stderr)
    waiting.terminate()
    try:
        ended = waiting.wait(60)
    except sp.TimeoutExpired:
        ended = waiting.kill()
verdict(
    waited.returncode in (0, TIMED_OUT) or not ended, f"the waits ended with {waited.returncode} and {ended}"
)
