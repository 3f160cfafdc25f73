"""One of a site's two shards is given up. `enroll` from the authority's folder still puts vehicles in it.
With `enroller`, an enroller's credential does the same enrolments, which is the control."""

import sys

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([2] * 6).found()
group.must("credential", "issue", "enroller", "line")
layout = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]
places = {id: it["placement"] for id, it in layout["shards"].items()}
control = set(layout["control"]["holders"])


def is_spared_a_sibling(place):
    return any(it["home"] == place["home"] and it["holders"] != place["holders"] for it in places.values())


place = min(filter(is_spared_a_sibling, places.values()), key=lambda it: len(control & set(it["holders"])))
lost, home = place["holders"], f"s{place['home']}"
group.power_off(*lost)
command = ["unsafe-recover", *lost, "--server", min(group.servers)]
wait_for("all to agree", lambda: "--yes" in group.run(*command).stderr)
group.must(*command, "--yes")
group.await_health()
layout = call(group, min(group.servers), "admin", "GET", "/v1/directory")[1]["layout"]
given_up = set(layout["unsafe_recoveries"]["shards"])
sound = {id for id, it in places.items() if it["home"] == place["home"]} - given_up
print("given up", given_up, "sound in", home, sound)
assert given_up and sound

who = ["--credentials", f"{group.dir}/credentials/line.enroller"] if "enroller" in sys.argv else []
failed = []
for name in (f"van{n}" for n in range(8)):
    done = group.run("enroll", name, "--home", home, *who)
    print(name, done.returncode, done.stdout, done.stderr)
    if done.returncode:
        failed.append(name)
    elif not who:
        assert group.report(name, ["a"])
for args in [["enroll", failed[0], "--home", "s1" if home != "s1" else "s6"], ["register"]] if failed else []:
    done = group.run(*args, timeout=30)
    print(*args, "->", done.returncode, done.stdout, done.stderr)
verdict(failed, f"{len(failed)} of 8 enrolments failed in a site that has a sound shard")
