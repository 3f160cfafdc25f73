"""Two regions of five servers, and the one that has the control group goes dark. The other's own readers must still
list, export and follow its vans. A reader of the whole fleet must be refused, and not be given half."""

import json
from pathlib import Path

import pyarrow.parquet as pq

from group import verdict
from https import call
from steps import need, say
from stores_rig import Fleet

g = Fleet([2, 2, 1] * 2, regions=["eu"] * 3 + ["uk"] * 3).found()
control = call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["control"]["holders"]
region, home, via, dark = ("eu", "s1", 1, range(6, 11)) if min(control) > 5 else ("uk", "s4", 6, range(1, 6))
need(set(control) <= set(dark), "the control group in one region")
g.must("enroll", "van", "--home", home)
(sheet := Path(g.root, "vans.csv")).write_text("name\nvan\n")
g.must("credential", "issue", "reader", "region", "--region", region)
g.must("credential", "issue", "reader", "list", "--vehicles", sheet)
need(g.send("van", ["one"], via), "an ack")

g.kill(*dark)
need(g.send("van", ["two"], via, patience=90), "an ack while the other region is dark")
failed = []
for name in "region", "list":
    reader = "--credentials", f"{g.dir}/credentials/{name}.reader", "--api", g.addresses(via)[2]
    listed = say(g, "vehicles", "--newest", "--json", *reader, timeout=60)
    if listed.returncode or json.loads(listed.stdout)["reports"] != 2:
        failed.append(f"{name}'s list")
    for options in [], ["--vehicles", sheet]:
        done = say(g, "export", file := f"{g.root}/out.parquet", *options, *reader, timeout=60)
        if done.returncode or pq.read_table(file)["payload"].to_pylist() != [b"one", b"two"]:
            failed.append(f"{name}'s export {options}")
    if len(say(g, "feed", *reader, timeout=60).stdout.splitlines()) != 2:
        failed.append(f"{name}'s feed")
for path in "/v1/feed", "/v1/vehicles":
    if call(g, via, "reader", "GET", path)[0] != 503:
        failed.append(f"the refusal of the whole fleet's {path}")
verdict(failed, f"with the other region dark, these failed: {failed}")
