"""`command send --wait` must heed a signal, and must end at the expiry of a command that its van has only stored."""

import subprocess as sp
from pathlib import Path

from group import TIMED_OUT, Group, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
brief = "command", "send", "van", "--key", "brief", "--payload", "read", "--expires", "20s"
group.must(*brief)
group.run("receive", "van", "--to", group.addresses(1)[0], "--exec", "sleep 3; false")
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
