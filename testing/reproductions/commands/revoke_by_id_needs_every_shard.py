"""A van was enrolled offline, and is stolen before it reports. Its own shard is up, but another is down. From the folder that
lists it, `revoke ID --unregistered` must finish.

control: the van is given by name."""

import itertools
import sys

from group import verdict
from reader import Reader
from restore_rig import Fleet

group = Fleet([3] * 4).found()
session = group.must("enroll", "van", "--home", "s1", "--api", f"{group.net}.99:1").split("session ")[1][:16]
holders = {}
for server in group.servers:
    for it in Reader(group, server).get("replicas")[1]["replicas"]:
        holders.setdefault(str(it["log"]), set()).add(server)
needed = [holders["control"], holders[str({"shard": int(session[:4], 16)})]]
trios = map(set, itertools.combinations(group.servers, 3))
down = next(it for it in trios if not any(it <= h for h in needed) and any(it <= h for h in holders.values()))
group.power_off(*down)
word = "van" if "control" in sys.argv else session
said = group.run_from(group.dir, "revoke", word, "--unregistered", timeout=30)
verdict(said.returncode, f"revoke exited {said.returncode}")
