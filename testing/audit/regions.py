"""Regions keep their reports to themselves, though each one's sites lie between the other's."""

import os
import subprocess
import time
from time import sleep

from group import wait_until
from growth import expect_a_shard_of_its_own, hurt_old_and_new, with_a_long_past
from history import lose_and_read
from record import Found, Homed, Made
from splits import Splitting

TRACE_BYTES = 12
REPLACE_AFTER_S = 5


def regions(found, dice):
    """One region is a server short, cut off and dark, while the other has servers to spare."""
    stage, retired = with_a_long_past(
        found, dice, sites=[2, 2, 2, 2, 1, 2], regions=["eu", "us"] * 3, retiring=6
    )
    faults, group = stage.faults, stage.group
    eu, us = ([server for server in group.servers if server.region == name] for name in ("eu", "us"))

    def served_alone(servers, when):
        region = servers[0].region
        drivers = [driver for driver in stage.ordinary() if region_of(stage, driver) == region]
        stage.expect_progress(when, drivers)

    for arguments in (["enroll", "homeless"], ["drain", eu[0].id], ["remove", eu[0].id]):
        refusal = group.run_once(arguments, timeout_s=30)
        stage.tried("region", refusal.returncode > 0, f"{arguments} is refused: {refusal.stdout}")

    group.replace_after_s = REPLACE_AFTER_S
    faults.black_out_and_read_disks()
    stage.recover()
    dead = dice.choice(eu)
    faults.kill(dead)
    faults.wipe(dead)
    sleep(4 * REPLACE_AFTER_S)
    search(stage)
    group.replace_after_s = 300
    faults.black_out_and_read_disks()
    stage.recover()

    faults.cut_off(*eu)
    for servers in (eu, us):
        served_alone(servers, "with the regions cut off from each other")
    stage.recover()
    for dark, lit in ((eu, us), (us, eu)):
        faults.lose_power(*dark)
        served_alone(lit, "with the other region dark")
        stage.recover()

    lakes = {name: stage.archive_to_a_folder(name) for name in ("eu", "us")}
    wait_until("both archives to fill", lambda: all(any(lake.rglob("*.parquet")) for lake in lakes.values()))
    Splitting(stage, stage.bulk_senders[0].session).finish("in a region")
    stage.recover()
    lose_and_read(stage, dice.sample(eu, 2) + dice.sample(us, 2), "in each region")
    hurt_old_and_new(stage, dice, retired, "with regions")
    search(stage, lakes)


def new_region(found, dice):
    """A group that had no regions gains one, and the power fails when it is all but complete."""
    stage, retired = with_a_long_past(found, dice)
    faults, group = stage.faults, stage.group
    group.regions += ["us"] * 3
    for site in (4, 4, 5, 5):
        group.add(site)
    refusal = group.run_once(["enroll", "early", "--home", "s4"])
    stage.tried("region", refusal.returncode > 0, "no vehicle is enrolled in a region that is too small")
    faults.black_out_and_read_disks()
    stage.recover()

    stage.operate("add", "--resume", group.add(6).id)
    for site in (4, 6):
        expect_a_shard_of_its_own(stage, site)
    Splitting(stage, stage.bulk_senders[-1].session).finish("in a new region")
    stage.recover()
    hurt_old_and_new(stage, dice, retired, "with a new region")
    search(stage)


def region_of(stage, driver):
    return stage.group.region_of(int(stage.homes[driver.session].removeprefix("s")))


def search(stage, lakes=None):
    """Looks for the reports themselves in every file. They are random, so no compression hides them."""
    group, sessions = stage.group, {}
    for driver in stage.drivers:
        stage.record.add(Homed(time.monotonic(), driver.session, region_of(stage, driver)))
    for made in stage.record[Made][:]:
        trace = made.report[:TRACE_BYTES]
        if len(trace) == TRACE_BYTES and b"\n" not in trace:
            sessions[trace] = made.session
    places = [(server.region, server.disk.data) for server in group.servers] + list((lakes or {}).items())
    traces = group.scratch / "traces"
    traces.write_bytes(b"\n".join(sessions))
    for region, folder in places:
        grep = ["grep", "-rsaFoh", "--file", traces, folder]
        hits = subprocess.run(grep, capture_output=True, env=os.environ | {"LC_ALL": "C"}).stdout
        held = {sessions[trace] for trace in hits.split(b"\n") if trace}
        stage.record.add(Found(time.monotonic(), str(folder), region, held))
