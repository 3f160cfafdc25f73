"""An export is held up while the oldest reports expire. It must fail, or have no hole in a session, or at least
say so in the file. In the control nothing expires."""

import subprocess as sp
import sys

import pyarrow.parquet

from erasure_rig import until
from group import Group, need, noise, verdict
from readers_rig import Link

g = Group([1] * 5).found()
g.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
g.must("enroll", "van")
need(g.send("van", noise(6000), 1), "send")
g.must("compact")
link, out = Link(bytes_per_s=1_000_000), f"{g.root}/all.parquet"
command = g.command("export", out, "--api", link.to(g.addresses(1)[2]), "--credentials", f"{g.dir}/reader")
until(lambda: False, 25)
need(g.send("van", noise(10), 1), "send")
export = sp.Popen(command, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
until(lambda: link.carried > 1_500_000, 60, "a first page")
export.send_signal(19)
if "--control" not in sys.argv:
    g.must("retain", "20s", "--yes")
    until(lambda: g.count_reports("van", 1) == 10, 60, "expiry")
    g.must("retain", "1day", "--yes")
export.send_signal(18)
print(export.communicate()[0])
if export.returncode:
    verdict(False, "the export failed")
file = pyarrow.parquet.ParquetFile(out)
seqs = file.read()["seq"].to_pylist()
holes = [(a + 1, b - 1) for a, b in zip(seqs, seqs[1:]) if b != a + 1]
keys = [it for it in file.metadata.metadata or {} if it != b"ARROW:schema"]
verdict(
    holes and not keys,
    f"exit 0, numbers {seqs[0]} to {seqs[-1]} without {holes}, and the metadata has {keys}",
)
