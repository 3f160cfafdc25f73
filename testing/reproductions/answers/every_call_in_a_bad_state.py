"""Makes every call of the API at one server, in the state that the argument names. No server may exit, and none may deny a
vehicle, shard or cursor that exists: it gives the right answer, or says to try again."""

import json
import os
import sys

from every_call import ROLES, VANS, Call, about_the_group, about_vehicles, check_covers_the_api, make_all
from group import Group, need, verdict
from https import dead, panics
from previous_release import previous
from restore_rig import Fleet, wait_for
from rig import behind_proxies
from stores_rig import Fleet as FleetWithRegions

STATE = sys.argv[1]
# In these, the server that is asked must be far from the vans' shard.
SITES, ASKED = ([1] * 11, 2) if STATE in ("given-up", "two-regions", "missed-a-split") else ([2, 2, 2], 6)
ADDED, NO_ROOT = sum(SITES) + 1, 9999


def get(path, server=1):
    return Call(f"GET {path}").make(group, server)[1]


def await_health_of(server, *states):
    wait_for(f"server {server} to be {states}", lambda: get("/v1/health", server) in states)


def cut_off():
    group.delay = lambda *ends: None if ASKED in ends else 0
    await_health_of(ASKED, "cut_off")


def add_a_site():
    place = "--location", f"{len(SITES) + 1},0", *(["--region", "us"] if STATE == "two-regions" else [])
    group.must("add", "--site", "new", *place, "--listen", ",".join(group.addresses(ADDED)))
    group.tune(ADDED)
    group.edit(group.config(ADDED), r"(?m)^id = ", f'dial_from = "{group.net}.{ADDED}"\nid = ')
    group.edit(group.config(ADDED), r":27101", ":27111")
    group.start(ADDED)
    group.count = ADDED
    group.must("add", "--resume", ADDED)


def split():
    global shard
    group.must("split", root)
    shard = get("/v1/directory")["layout"]["shards"][str(root)]["children"][0]


def restart(*servers):
    group.power_off(*group.servers)
    group.start(*servers)
    wait_for("the API", lambda: Call("GET /v1/health").make(group, ASKED)[0] == 200)


def lose_the_store():
    group.with_archive().await_backups()
    group.power_off(*group.servers)
    os.rename(group.lake, f"{group.lake}.away")
    restart(*range(1, ADDED + 1))


def fill_disks():
    group.kill(*group.servers)
    group.cap(64, *range(1, ADDED + 1))
    restart(*range(1, ADDED + 1))


def give_up_the_shard():
    group.with_archive().await_archived()
    lost = get("/v1/directory")["layout"]["shards"][str(root)]["placement"]["holders"]
    need(ASKED not in lost, f"the shard is on {lost}")
    group.power_off(*lost)
    group.must("unsafe-recover", *lost, "--yes", timeout=300)


def start_an_unconfirmed_root():
    """As when `add` is interrupted. The root is dropped after a minute."""
    addresses = dict(zip(("vehicles", "peers", "api"), group.addresses(ADDED + 1)))
    layout = get("/v1/directory")["layout"]
    site = len(layout["sites"]) + 1
    member = {"name": "late.1", "site": site, "addresses": addresses, "draining": False}
    body = {"member": member, "site": {**layout["sites"]["1"], "name": "late"}}
    for it in Call("PUT /v1/servers/{id}", ADDED + 1, body), Call("PUT /v1/sites/{site}/shard", site):
        wait_for(it.route, lambda it=it: it.make(group, 1) == (200, {"waiting_for": []}))
    wait_for("the root", lambda: len(get("/v1/directory", ASKED)["layout"]["shards"]) > len(layout["shards"]))


def forget_the_bootstrap():
    """The servers then know only the founding file, and the callers still have their ids."""
    group.power_off(*(servers := list(group.servers)))
    group.restart_empty(*servers)
    wait_for("the API", lambda: Call("GET /v1/health").make(group, ASKED)[0] == 200)


STATES = {
    "healthy": lambda: None,
    "missed-a-site": lambda: None,
    "split": lambda: (split(), group.kill(2)),
    "no-quorum": lambda: group.kill(1, 2, 3, 4),
    "alone": lambda: restart(ASKED),
    "removed": lambda: group.must("remove", ASKED, "--yes"),
    "paused": lambda: group.with_archive().must("archive", "pause"),
    "no-store": lose_the_store,
    "full": fill_disks,
    "not-bootstrapped": forget_the_bootstrap,
    "retired-site": lambda: group.must("remove", "--site", "new", "--yes", timeout=600),
    "given-up": give_up_the_shard,
    "missed-a-split": lambda: (group.await_health(), cut_off(), split()),
    "unfinalised": lambda: None,
    "two-regions": lambda: None,
    "unconfirmed-root": start_an_unconfirmed_root,
}

if STATE == "two-regions":
    group = FleetWithRegions(SITES, regions=["eu"] * 6 + ["us"] * 5)
elif STATE == "unfinalised":
    group = Fleet(SITES, binary=previous(release="0.3.0"))
    group.binary = Group.binary
else:
    group = Fleet(SITES)
# The server that is yet to be added needs a proxy too.
group.count, group.edit = ADDED, lambda path, *edit: os.path.exists(path) and Group.edit(path, *edit)
behind_proxies(group).count = ADDED - 1
group.found()
for role in ROLES.items():
    group.must("credential", "issue", *role)
wait_for(
    "the credentials", lambda: all(it in json.dumps(get("/v1/directory", ASKED)) for it in ROLES.values())
)
if STATE == "missed-a-site":
    cut_off()
add_a_site()
for van in VANS:
    group.must("enroll", van, "--home", "new", *(["--gateway", "depot"] if van == "bridged" else []))
need(group.send("read", range(10), via=1), "the van is not acknowledged")
sessions = {it: get(f"/v1/vehicles/{it}")["session"] for it in VANS}
root = shard = int(sessions["read"][:4], 16)
cursors = {
    "feed": get("/v1/feed")["cursors"][-1],
    "vehicles": get("/v1/vehicles")["next"][-1],
    "commands": get("/v1/commands/feed")["next"][-1],
}
need(cursors["vehicles"] == str(root), f"the van is not of the new site: {sessions} {cursors}")
STATES[STATE]()

real = about_vehicles(group, "read", sessions, shard, cursors)
others = about_the_group(sessions["read"])
foreign = {kind: it.replace(str(root), str(NO_ROOT), 1) for kind, it in cursors.items()}
for session in "0" * 15 + "1", f"{NO_ROOT:04x}" + "1" * 12, "f" * 16:
    others += about_vehicles(group, "nobody", dict.fromkeys(VANS, session), NO_ROOT, foreign)
check_covers_the_api(group, ASKED, real + others)


def is_right(call, status, answer):
    if status == 0 or status >= 500:
        return status == 503
    if call.route.startswith("GET") and isinstance(answer, dict) and "waiting_for" in answer:
        return False
    if call not in real:
        return True
    if call.route.endswith("/undo"):
        return "NotOnRecord" in json.dumps(answer)
    if STATE == "unfinalised" and call.route.endswith(("/endings", "/totals", "/commands/relay")):
        return "NotFinalised" in json.dumps(answer)
    if STATE == "given-up" and status in (409, 410):
        return any(it in json.dumps(answer).lower() for it in ('"givenup"', '"lost"', '"revoked"'))
    if status == 200 and call.route.endswith("/reports"):
        return len(answer["reports"]) == (1 if "last" in call.query else 10)
    return status == 200 and answer is not None


wrong = []
for call, (status, answer) in zip(real + others, make_all(group, ASKED, real + others)):
    print(line := f"{call.route}{call.query} {call.subject}: {status} {str(answer)[:200]!r}")
    wrong += [] if is_right(call, status, answer) else [line]
verdict(wrong or dead(group), f"wrong answers: {wrong}; servers that exited: {dead(group)} {panics(group)}")
