"""Bug 4100. The archive is a folder with a space or an accent in its path, where Polars would give erased reports.
The keeper must refuse it by name, even behind a link. Both ways on that it gives must then work."""

import os

import duckdb
import duckdb_extensions
import polars as pl

from group import Group, is_refused, need, verdict, wait_for

duckdb.sql("SET autoinstall_known_extensions = false")
duckdb_extensions.import_extension("delta")
group = Group([2, 2, 1]).found()
os.mkdir(lake := f"{group.root}/fleet data")
os.symlink(lake, link := f"{group.root}/link")
for name in "van-7", "van-8":
    group.must("enroll", name)
    need(group.send(name, [f"{name} was at {n}" for n in range(10)], 1), "the reports were not saved")
group.must("archive", "set", lake, "--after", "1s")
group.must("compact")

is_named = lambda store: is_refused(group.run("table", store, "--once"), "Polars would give erased reports")
keep = lambda store, *options: group.must("table", store, "--once", *options).strip()
by_duckdb = lambda table: duckdb.sql(f"SELECT count(*) FROM delta_scan('{table}')").fetchone()[0]
os.mkdir(accented := f"{group.root}/données")
if taken := [it for it in (lake, link, accented) if not is_named(it)]:
    verdict(True, f"the keeper took {taken}")

wait_for("the table to have the reports", lambda: by_duckdb(keep(lake, "--no-polars")) == 20)
group.must("erase", "van-7", "--yes")
counts = [by_duckdb(keep(lake, "--no-polars"))]
# A bind mount would need root.
group.kill(*group.servers)
os.rename(lake, plain := f"{group.root}/fleet-data")
counts.append(pl.scan_delta(keep(plain)).collect().height)
verdict(counts != [10, 10], f"of van-8's 10 reports and van-7's erased ones, DuckDB and Polars give {counts}")
