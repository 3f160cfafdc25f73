"""A thief edits a stolen server's founding file, and runs it for 2 s. It lists one more shard, held by
servers 1 to 3, whose `initial_voters` are all 0. That passes for valid. Servers 1 to 3 abort on hearing
it. Servers 4 and 5 save it, and tell it to the others whenever those start again. The operator follows the
guide for a stolen server, while a supervisor restarts whatever dies, as the systemd unit does. Control:
with `control` as the argument, the same shard has ordinary initial voters."""

import copy
import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from group import Group, verdict
from https import dead, panics

group = Group([2, 2, 2]).found()
group.must("enroll", "van")
assert group.send("van", ["before"], via=1)
group.kill(6)
shutil.rmtree(group.data(6))
path = f"{group.dir}/servers/6/founding.json"
founding = json.load(open(path))
layout, holders = founding["layout"], [1, 2, 3, 7, 8]
for id, site in (7, 2), (8, 3):
    addresses = dict(zip(["vehicles", "peers", "api"], group.addresses(id)))
    layout["members"][str(id)] = {"name": f"x{id}", "site": site, "addresses": addresses, "draining": False}
shard = copy.deepcopy(layout["shards"]["0"])
shard["bucket"]["prefix"] = 100
shard["placement"].update(
    target=holders, holders=holders, initial_voters=holders if "control" in sys.argv else [0] * 5
)
layout["shards"]["100"], layout["last_serials"]["100"] = shard, 0
founding["version"] = 10**6
json.dump(founding, open(path, "w"))
group.start(6)
time.sleep(2)
group.kill(6)

crashes = 0


def supervise(seconds):
    global crashes
    for _ in range(seconds):
        time.sleep(1)
        down = dead(group)
        crashes += len(down)
        group.kill(*down)
        group.start(*down)


def run(*args, **options):
    with ThreadPoolExecutor() as pool:
        done = pool.submit(group.run, *args, timeout=20, **options)
        while not done.done():
            supervise(1)
    print(*args, "->", done.result().returncode, done.result().stderr.strip()[-160:], flush=True)
    return done.result().returncode == 0


supervise(4)
run("remove", "--now", 6, "--yes")
run("rekey", "--fresh")
is_cured = any(run("recover", 6, "--yes") for _ in range(3))
before = crashes
supervise(6)
is_served = run("send", "van", "--to", group.addresses(4)[0], "--patience", 10, input="after\n")
print(*panics(group)[:1])
verdict(
    crashes or not is_served,
    f"{crashes} crashes of honest servers, {crashes - before} of them after the guide's cure; "
    f"`recover` {'worked' if is_cured else 'failed three times'}; the vehicle is {'served' if is_served else 'not served'}",
)
