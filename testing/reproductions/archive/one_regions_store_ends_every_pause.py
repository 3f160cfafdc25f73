"""Two regions' stores are paused, to be copied. `archive set` for one must not resume the other unasked."""

from group import verdict
from stores_rig import Bucket, Fleet

group = Fleet([2, 2, 1, 2, 2, 1], ["eu"] * 3 + ["us"] * 3).found()
stores = {region: Bucket() for region in ("eu", "us")}
for region, store in stores.items():
    group.must("archive", "set", store.url, "--region", region)
group.must("archive", "pause")

resume = "archive", "set", stores["eu"].url, "--region", "eu"
asked = "also ends the pause for" in group.run(*resume, input="").stderr
stayed = group.status()["archive"]["paused"]
resumed = "paused" not in group.must(*resume, "--resume-others")
verdict(
    not (asked and stayed and resumed),
    f"it asked: {asked}; the pause stayed: {stayed}; the flag ended it: {resumed}",
)
