"""Checks that take minutes, or other programs."""

import glob
import json
import os
import shutil
import signal
import subprocess as sp
import tempfile
import time

from group import BINARY
from kit import eventually, files_with, health, save_a_needle, saved, says, with_a_van
from rig import flip


def a_former_holder_wipes_its_log_in_ten_minutes():
    """P116"""
    group = with_a_van([2, 2, 1])
    group.add("s3")
    needle = save_a_needle(group)
    eventually("it is in every log", lambda: files_with(needle, group.data(2)))
    group.kill(2)
    shutil.copytree(group.data(2), f"{group.root}/copy", ignore=lambda *_: ["origin"])
    group.start(2)
    group.await_health()
    assert files_with(needle, group.data(1)) and files_with(needle, f"{group.root}/copy")
    group.must("erase", "van", "--now", "--yes", timeout=600)

    group.power_off(2)
    shutil.rmtree(group.data(2))
    os.rename(f"{group.root}/copy", group.data(2))
    group.start(2)
    eventually("the old disk destroys them again", lambda: not files_with(needle, group.data(2)))
    assert group.count_reports("van", via=2) in (None, 0)

    needle = save_a_needle(group)
    group.must("compact", timeout=600)
    group.must("drain", 1, timeout=600)
    left = time.monotonic()
    eventually("its pieces go", lambda: not glob.glob(f"{group.data(1)}/shards/*/0*"))
    assert files_with(needle, group.data(1))
    while files_with(needle, group.data(1)):
        assert time.monotonic() - left < 13 * 60
        time.sleep(5)
    print(f"its log was wiped after {time.monotonic() - left:.0f} s")


def damage_to_a_log_is_found_within_ten_minutes():
    """P175"""
    group = with_a_van()
    needle = save_a_needle(group)
    last = [save_a_needle(group) for _ in range(20)][-1]  # The log's last block may be written again.
    eventually("they are in the log", lambda: files_with(last, f"{group.data(5)}/log"))
    (path,) = files_with(needle, f"{group.data(5)}/log")
    flip(path, open(path, "rb").read().index(needle))
    began = time.monotonic()
    while not glob.glob(f"{group.data(5)}/**/*.damaged", recursive=True):
        assert time.monotonic() - began < 11 * 60, (
            files_with(needle, path),
            open(f"{group.root}/server5.log").read(),
        )
        time.sleep(2)
    print(f"it was found after {time.monotonic() - began:.0f} s")
    group.await_health()
    assert len(saved(group, via=5)) == 41 and health(group, 5) == "healthy"


def alerts_fire_when_acks_and_reads_fail():
    """P178
    It needs `prometheus` on the PATH."""
    from watcher import Watcher

    group = with_a_van()
    watcher = Watcher(group, range(1, 6))
    time.sleep(10)
    assert "firing" not in watcher.alerts().values()
    group.kill(3, 4, 5)
    began = time.monotonic()
    eventually("it fires", lambda: watcher.alerts().get("WrenfieldNotAcknowledging") == "firing")
    print(f"acks: after {time.monotonic() - began:.0f} s")
    assert says(group, "stalled")
    group.start(3, 4, 5)
    eventually("it ends", lambda: "WrenfieldNotAcknowledging" not in watcher.alerts())

    group.must("compact", timeout=600)
    for path in glob.glob(f"{group.root}/data*/shards/0/0*"):
        os.remove(path)
    began = time.monotonic()
    while watcher.alerts().get("WrenfieldHistoryUnreadable") != "firing":
        assert time.monotonic() - began < 300
        time.sleep(1)
    print(f"reads: after {time.monotonic() - began:.0f} s")
    assert group.status()["claims"]["reads"]["standing"] != "holds"


def a_drill_leaves_nothing_and_makes_no_softer_fault():
    """P185
    It needs root, and `wrenfield-lab` beside the binary."""
    lab = os.path.join(os.path.dirname(BINARY), "wrenfield-lab")
    with tempfile.TemporaryDirectory() as out:
        os.chmod(out, 0o777)

        def processes():
            found = []
            for path in glob.glob("/proc/[0-9]*/cmdline"):
                try:
                    if out in (text := open(path).read()):
                        found.append((int(path.split("/")[2]), text))
                except OSError:
                    pass
            return found

        def drill(workload, name, **options):
            return sp.Popen(
                [lab, "drill", f"workloads/{workload}.toml", "--out", f"{out}/{name}"],
                stdout=sp.DEVNULL,
                stderr=sp.DEVNULL,
                **options,
            )

        assert drill("trap", "unprivileged", user=65534).wait() == 2
        assert drill("smoke", "calm").wait() == 0 and json.load(open(f"{out}/calm/result.json"))
        servers = lambda: [pid for pid, text in processes() if "\0server\0" in text]
        harmed = drill("smoke", "harmed")
        eventually("its servers start", lambda: len(servers()) >= 5)
        time.sleep(8)
        os.kill(servers()[0], signal.SIGKILL)
        assert harmed.wait() != 0
        killed = drill("trap", "killed")
        eventually("its servers start", lambda: len(servers()) >= 5)
        killed.kill()
        killed.wait()
        eventually("nothing is left", lambda: not processes() and out not in open("/proc/mounts").read())
