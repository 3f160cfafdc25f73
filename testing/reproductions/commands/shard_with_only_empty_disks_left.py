"""Three of a shard's voters are lost for good, and the other two come back on empty disks.
`unsafe-recover` should give the shard up, as if it had lost all five, and end."""

import shutil

from group import verdict
from https import call
from restore_rig import Fleet, wait_for

group = Fleet([1] * 12).found()
layout = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]
control = set(layout["control"]["holders"])
places = {id: it["placement"]["holders"] for id, it in layout["shards"].items()}
shard = min(places, key=lambda id: len(control & set(places[id])))
left, lost = places[shard][:2], places[shard][2:]
group.power_off(*left, *lost)
witness = min(group.servers)
for server in left:
    shutil.rmtree(group.data(server))
group.start(*left)

command = ["unsafe-recover", *lost, "--server", witness]
wait_for("all to agree", lambda: "--yes" in group.run(*command).stderr)
done = group.run(*command, "--yes", timeout=60)
print(done.stdout, done.stderr)
group.show("afterwards")
given_up = call(group, witness, "admin", "GET", "/v1/directory")[1]["layout"]["unsafe_recoveries"]["shards"]
verdict(
    done.returncode != 0 or shard not in given_up,
    f"`unsafe-recover` ended with {done.returncode} (124: never), and gave up {list(given_up)}; {shard} was lost",
)
