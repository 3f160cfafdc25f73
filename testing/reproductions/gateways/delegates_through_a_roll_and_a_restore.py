"""With the root key under a passphrase, a bridge and an issuer go through a restore and a new root. The bridge must
publish nothing that has ended, and follow the root. What the issuer gave must end with the old root."""

import base64
import json
import os
import shutil
from pathlib import Path

from group import Group, is_refused, need, verdict, wait_for
from mqtt import Broker

FLAGS = "--commands", "fleet/+/command", "--results", "fleet/+/result"
group, faults = Group([2, 2, 1]).found(), []
broker = Broker(group, "van")
sso, ada, phrase = (Path(group.root, it) for it in ("sso", "ada", "phrase"))
group.must("credential", "issue", "sender", "dispatch")
group.must("credential", "issue", "issuer", "sso", "--roles", "admin", "--out", sso)
group.must("credential", "issue", "admin", "ada", "--issuer", sso, "--out", ada)
successor = shutil.copy(f"{group.dir}/successor/root-1.key", group.root)
phrase.write_text("six words that nobody would guess\n")
for key in f"{group.dir}/authority/root.key", successor:
    group.must("root", "passphrase", key, "--new-passphrase-file", phrase)


def shown():
    return json.loads(broker.retained("fleet/van/command") or "{}")


def states():
    return [json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()]


def finish(payload):
    wanted = base64.b64encode(payload.encode()).decode()
    wait_for(f"the command {payload}", lambda: shown().get("payload") == wanted)
    broker.publish("fleet/van/result", json.dumps({"id": shown()["id"], "outcome": "failed"}))
    wait_for("its result", lambda: shown().get("payload") != wanted)


def send(payload):
    group.must("command", "send", "van", "--payload", payload)


send("first")
group.kill(*group.servers)
disks = [shutil.copytree(group.data(it), f"{group.root}/copy{it}") for it in range(1, 6)]
group.start(*range(1, 6))
group.await_health()
bridge = broker.bridge("fleet/+/reports", *FLAGS)
finish("first")
bridge.kill()
bridge.wait()

if not is_refused(group.restore(disks=disks), "passphrase"):
    verdict(True, "a restore needed no passphrase")
os.environ["WRENFIELD_PASSPHRASE_FILE"] = str(phrase)
group.must_restore("--revoked", os.devnull, disks=disks)
plain = [it for it in Path(group.dir).rglob("root*.key") if "PRIVATE KEY" in it.read_text()]
faults += [f"the restore wrote {it} with no passphrase" for it in plain]
shutil.copytree(f"{group.former}/group/credentials", f"{group.dir}/credentials", dirs_exist_ok=True)
for folder in ada, *Path(group.dir, "credentials").iterdir():
    shutil.copy(f"{group.dir}/admin/group.id", folder)
group.must("vehicles", "--credentials", ada)
bridge = broker.bridge("fleet/+/reports", *FLAGS)
need(states() == ["held"], f"the command is {states()}")
group.must("command", "release", "van")
wait_for("the bridge to decide", lambda: states() == ["rejected"] or shown())
faults += ["a finished command was published again"] * bool(shown())

group.must("root", "roll", successor, "--yes")
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
group.must("credential", "issue", "sender", "dispatch", "--replace")
group.must("command", "send", "van", "--payload", "second", "--new")
finish("second")
bridge.kill()
bridge.wait()
group.must("credential", "issue", "gateway", "depot", "--replace")
for server in range(1, 6):
    group.must("credential", "issue", "server", server + group.renumbered, "--yes")
    group.kill(server)
    group.start(server)
    group.await_health()
group.must("root", "retire", "--yes")
broker.bridge("fleet/+/reports", *FLAGS)
group.must("command", "send", "van", "--payload", "third", "--new")
finish("third")
shutil.copy(f"{group.dir}/admin/root.pem", ada)
if not (done := group.run("vehicles", "--credentials", ada)).returncode:
    faults.append("an issuer's admin outlived the root")
print(done.stderr)
verdict(bool(faults), "; ".join(faults) or f"the commands ended as {states()}")
