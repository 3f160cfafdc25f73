"""An object is missing when the keeper comes to add it. The table must take no newer reports of any shard, and say what
to do. Once the object is put back, it has them all. With `lost` the object is given up instead, and `gaps` must then
cover just its reports. All three tables must also follow the rule by which Spark opens them. It needs deltalake."""

import glob
import os
import sys

import pyarrow.parquet as parquet
from deltalake import DeltaTable

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
group.enroll("cab", home="s2")
root = f"{group.lake}/group-{group.id}"


def send(word):
    before = set(glob.glob(f"{root}/shard-0/*.parquet"))
    assert all(group.report(name, [f"{name} {word}"], patience=60) for name in ("van", "cab"))
    group.await_archived()
    return set(glob.glob(f"{root}/shard-0/*.parquet")) - before


def rows_in(files):
    return [row for it in files for row in parquet.read_table(it.removeprefix("file://")).to_pylist()]


def after_a_round():
    done = group.run_from(group.dir, "table", group.lake, "--once")
    return done, {it["payload"].decode() for it in rows_in(DeltaTable(root).file_uris())}


def gaps_with(report):
    return [
        gap["reason"]
        for gap in rows_in(DeltaTable(f"{root}/gaps").file_uris())
        if gap["first_session"] <= report["session"] <= gap["last_session"]
        and gap["from_ms"] <= report["received_ms"] < gap["until_ms"]
    ]


send("first")
done, before = after_a_round()
assert before == {"van first", "cab first"}
missing = [it for it in send("second") if rows_in([it])]
second = rows_in(missing)[0]
for path in missing:
    os.rename(path, f"{group.root}/{os.path.basename(path)}")
send("third")
done, seen = after_a_round()
if seen != before or not done.returncode or "unsafe-recover --history" not in done.stderr:
    verdict(
        True, f"with an object missing, the round exits {done.returncode}, and the table has {sorted(seen)}"
    )

expected = {f"{name} {word}" for name in ("van", "cab") for word in ("first", "second", "third")}
if "lost" in sys.argv:
    group.give_up_objects()
    expected.remove("van second")
else:
    for path in missing:
        os.rename(f"{group.root}/{os.path.basename(path)}", path)
done, seen = after_a_round()
gaps = gaps_with(second)
covered = [it for it in rows_in(DeltaTable(root).file_uris()) if gaps_with(it)]
# Delta for Spark counts a column that cannot be null as an invariant, and checks the features even to read.
features = [DeltaTable(root + it).protocol().writer_features for it in ("", "/vehicles", "/gaps")]
verdict(
    done.returncode != 0
    or seen != expected
    or gaps != ["abandoned"] * ("lost" in sys.argv)
    or covered
    or not all("invariants" in it for it in features),
    f"the table has {sorted(seen)}; the object's gaps are {gaps}; they also cover {covered}; features: {features}",
)
