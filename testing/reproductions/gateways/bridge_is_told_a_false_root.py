"""At the bridge's first start, every server names another group's key as the root's successor, or with `whole` gives
that group's statement. The bridge must not come to trust that key, which could vouch for any sender.
With `earlier`, its credentials are as an earlier release issued them."""

import json
import subprocess as sp
import sys
from pathlib import Path

from api_proxy import behind_api_proxies
from group import Group, verdict, wait_for
from mqtt import run

other = Group([2, 2, 1])
other.must("enroll", "van")
false = json.loads(Path(other.dir, "vehicles/van/credentials.json").read_text())["handshake_key"]
group = behind_api_proxies(Group([2, 2, 1]), range(1, 6)).found()
group.must("credential", "issue", "gateway", "depot")
folder = Path(group.dir, "credentials/depot.gateway")
if "earlier" in sys.argv:
    (folder / "handshake-key.json").unlink(missing_ok=True)


def alter(_, path, answer):
    if path == "/v1/directory":
        answer["handshake_key"].update(false if "whole" in sys.argv else {"successor": false["root"]})


def trusted():
    return "".join(it.read_text() for it in Path(group.root).glob("rejects.*.root"))


group.alter = alter
options = "--broker", f"{group.net}.1:27183", "--topic", "fleet/+/reports", "--credentials", folder
options += "--commands", "fleet/+/command", "--results", "fleet/+/result"
command = group.command("bridge", "mqtt", *options, "--rejects", f"{group.root}/rejects")
bridge = run(command, stderr=sp.PIPE, text=True)
wait_for("the bridge to trust a root, or to end", lambda: trusted() or bridge.poll() is not None)
bridge.kill()
said = bridge.stderr.read().strip()
verdict(false["root"] in trusted() or "root" not in said, f"it said: {said}; and trusts: {trusted()}")
