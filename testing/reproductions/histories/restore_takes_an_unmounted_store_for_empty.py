"""`restore` takes a store without its marker, such as a folder that is not mounted, for one that has nothing.

One of two regions' stores is away. With `copying`, the only store goes away once the copying has begun.
A server would call either unavailable. `restore --yes` must fail, and give every report once the store is back."""

import os
import sys

from group import noise, verdict
from stores_rig import Bucket, Fleet, Restored, until

if "copying" in sys.argv:
    shape, store = {"sites": [2, 2, 1]}, Bucket()
    group, urls = Fleet(**shape).found(), [store.url]
    group.must("archive", "set", store.url, "--after", "1s")
else:
    shape = {"sites": [2, 2, 1] * 2, "regions": ["eu"] * 3 + ["us"] * 3}
    group = Fleet(**shape).found()
    urls = [f"{group.root}/eu", f"{group.root}/us"]
    for url in urls:
        os.mkdir(url)
        group.must("archive", "set", url, "--region", os.path.basename(url), "--after", "1s")
group.enroll("van", "s1")
assert group.report("van", reports := noise(20))
group.await_archived()


def is_backed_up():
    """By the word of a restore that is not agreed to."""
    asked = Restored(group, *urls, options=(), **shape).said.stderr
    rows = [line.split() for line in asked.splitlines()]
    return "NO backup" not in asked and any(row[2:3] == ["1"] and row[1] != "none" for row in rows)


until(is_backed_up, 120, "backups")
group.power_off(*group.servers)

if "copying" in sys.argv:
    objects = store.objects
    store.hook = lambda method, *_: setattr(store, "objects", {}) if method == "COPY" else None
    restored = Restored(group, *urls, **shape)
    store.hook, store.objects = lambda *_: None, objects
else:
    os.rename(urls[0], f"{urls[0]}.away")
    os.mkdir(urls[0])
    restored = Restored(group, *urls, **shape)
    os.rename(urls[0], f"{urls[0]}.mount-point")
    os.rename(f"{urls[0]}.away", urls[0])
print("restore:", restored.said.returncode, restored.said.stderr, restored.said.stdout)
if restored.said.returncode:
    restored = Restored(group, *urls, **shape)
    restored.found()
    until(lambda: restored.query("van")[0] == reports, 120, "the second restore to give every report")
verdict(
    not restored.servers,
    "it refused, and then gave every report"
    if restored.servers
    else "it exited 0 without the van's 20 archived reports, and said to delete the folder that has them",
)
