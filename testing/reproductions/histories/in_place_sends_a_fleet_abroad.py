"""After `restore --in-place`, a European site's prefix is given to an American one, and its vehicles'
reports are stored there.

Both sites were added after the cold copy. The guide says to repeat such an `add`, and the operator repeats
the American one first. With `control` they are repeated in their first order."""

import glob
import sys
import time

from group import noise, verdict
from previous_release import restores_in_place
from stores_rig import Bucket, Fleet

restores_in_place()

group = Fleet([2, 2, 1, 2, 2, 1], ["eu"] * 3 + ["us"] * 3).found()
stores = {"eu": Bucket(), "us": Bucket()}
for region, store in stores.items():
    group.must("archive", "set", store.url, "--region", region, "--after", "1s")
time.sleep(4)
group.take_cold_copy()

added = {}
for site, region, location in ("paris", "eu", "1.5,0"), ("dallas", "us", "5.5,0"):
    group.count = added[site] = group.count + 1
    group.must(
        "add",
        "--site",
        site,
        "--region",
        region,
        "--location",
        location,
        "--listen",
        ",".join(group.addresses(group.count)),
    )
    group.tune(group.count)
    group.start(group.count)
    group.await_health()
    group.must("add", "--resume", group.count)
group.enroll("van", "paris")
assert group.report("van", noise(3))
time.sleep(6)

group.return_to_cold_copy()
print(group.must("restore", "--in-place", "--yes"))
for site in ["paris", "dallas"] if "control" in sys.argv else ["dallas", "paris"]:
    group.start(added[site])
    done = group.run("add", "--resume", added[site])
    print(
        f"add --resume {added[site]}:",
        done.returncode,
        done.stdout.splitlines()[-1:],
        done.stderr.strip()[-300:],
    )
    group.await_health()

report = noise(1, 200)[0]
is_saved = group.report("van", [report])
time.sleep(20)
group.show("afterwards")
has_it = lambda server: any(
    report.encode() in open(it, "rb").read() for it in glob.glob(f"{group.data(server)}/log/*.raftlog")
)
abroad = [server for server in [6, 7, 8, 9, 10, added["dallas"]] if has_it(server)]
objects = stores["us"].names()
verdict(
    bool(abroad or objects),
    f"the report from Paris was saved: {is_saved}; it is in the logs of American servers {abroad}, and the "
    f"American store has {len(objects)} objects",
)
