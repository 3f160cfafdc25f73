"""Rarer events, each of which a run has once if `--also` names it."""

import copy
import json
import os
import re
import shutil
import signal
import subprocess as sp
import threading
import time
from functools import partial
from time import time as now

from group import copy_live_store
from readers import Refused
from world import spawn


def move_the_store(stage):
    """As the guide says to, amid the faults. The store that is left stays where it was."""
    with stage.archiving:
        stage.insist("archive", "pause")
        store, lake = f"{stage.root}/store2", f"{stage.root}/lake2"
        while True:
            with stage.lock:  # No fault begins, and no follower starts, while the store is copied.
                if not stage.unmounted:
                    stage.stop_followers()
                    copy_live_store(stage.store, store)
                    os.mkdir(lake)
                    sp.run(["mount", "--bind", store, lake], check=True)
                    stage.world.set(store=stage.world.value["store"].replace(stage.store, store))
                    stage.store, stage.lake = store, lake
                    break
            time.sleep(0.1)
        stage.set_archive()


def use_a_stale_folder(stage):
    """The root key's commands, from a copy of its folder that was made at the start. They may refuse."""
    stale = copy.copy(stage.g)
    stale.dir = f"{stage.root}/stale"
    for args in (["rekey", "--fresh"], ["recover", "--yes"]):
        stage.run(*args, through=stale, e="rekey" if args[0] == "rekey" else "command")
        stage.set_archive()  # `recover` turns it off
        stage.heal()


def wake_a_replaced_server(stage):
    """A machine freezes and is replaced by an empty one. It then wakes, cut off with two others."""
    g, twin = stage.g, 200
    server, *others = stage.dice.sample(sorted(stage.members), 3)
    stage.record("fault", kind="wakes", servers=[server, *others], length=10)
    stage.say(f"  server {server} freezes, and will wake beside {others}")
    g.servers[server].send_signal(signal.SIGSTOP)
    shutil.copytree(os.path.dirname(g.config(server)), os.path.dirname(g.config(twin)))
    g.edit(g.config(twin), rf"{re.escape(stage.host(server))}\b", f"{g.net}.{twin}")
    g.tune(twin)
    g.start(twin)

    def has_caught_up():
        """Nobody can call it at its new address, so this goes by what the logs' leaders say."""
        time.sleep(5)
        status = json.loads(g.run("status", "--json", "--server", others[0]).stdout or "{}")
        logs = status["shards"] + [status["control"]] if status else []
        if not logs or any(not log["leader"] or log["lagging"] + log["blank"] for log in logs):
            raise Refused("it lags")
        return True

    if stage.must("a replacement does not catch up", has_caught_up, 90):
        stage.cut(
            [server, *others],
            10,
            meanwhile=lambda: (
                g.servers[server].send_signal(signal.SIGCONT)
                or threading.Timer(9, g.servers[server].kill).start()
            ),
        )
    g.power_off(server)
    stage.kill(twin, reboot=True)
    shutil.rmtree(g.data(server))
    shutil.rmtree(os.path.dirname(g.config(twin)))
    os.rename(g.data(twin), g.data(server))
    stage.copies.pop(server, None)
    g.start(server)
    stage.heal()


def cut_power_amid_maintenance(stage):
    """A voter that has been away returns to just two others, and stops again. The rest then black out, and
    those two come back on snapshots from before its return. Every report must be acknowledged without it."""
    g = stage.g
    absent, *pair = stage.dice.sample(stage.dice.choice(g.status()["shards"])["voters"], 3)
    others, layout = sorted(stage.members - {absent}), stage.layout()
    stage.record("fault", kind="maintenance", servers=[absent, *others], length=60 * stage.patience)
    stage.say(f"  server {absent} is away, and will return to {pair}")
    stage.kill(absent)
    time.sleep(8 * stage.patience)
    for server in pair:
        stage.kill(server)
        shutil.copytree(g.data(server), f"{stage.root}/away{server}", ignore=shutil.ignore_patterns("origin"))
        g.start(server)
    time.sleep(3)

    def return_and_black_out():
        g.start(absent)
        time.sleep(6)
        stage.kill(absent, *others, reboot=True)

    stage.cut([absent, *pair], 0, meanwhile=return_and_black_out)
    for server in pair if layout else []:
        shutil.rmtree(g.data(server))
        os.rename(f"{stage.root}/away{server}", g.data(server))
        stage.record("fault", kind="back to a snapshot", servers=[server])
    g.start(*others)
    if layout:  # Otherwise those two have kept its return, and rightly wait for it.
        stage.quieten()
        stage.world.set(loaded=True)
    g.start(absent)
    stage.calm_since = now()
    stage.heal()


def lose_three_servers(stage):
    """Once all is quiet and in five copies, so that the unsafe recovery has no excuse for losing anything."""
    g = stage.g
    stage.insist("redundancy", "five-copies")
    stage.quieten()
    stage.world.set(fetching=False)  # Until every shard must have held its commands.
    stage.insist("compact", timeout=120)
    stage.heal()
    sites = {server["id"]: server["site"] for server in g.status()["servers"]}
    lost = stage.dice.sample(stage.dice.choice(g.status()["shards"])["voters"], 3)
    t0, stopped = now(), stage.vans_stopped_by(lost)
    stage.record("unsafe_recovery", servers=lost)
    stage.has_recovered_unsafely, stage.calm_since, stage.copies = True, now(), {}
    stage.kill(*lost)
    stage.set_members(stage.members - set(lost))
    stage.stop_followers()
    for server in lost:
        shutil.rmtree(g.data(server))
    command = spawn(stage.record, partial(stage.insist, "unsafe-recover", *lost, "--yes", timeout=150))

    def has_taken_effect():
        if set(lost) & {server["id"] for server in g.status().get("servers", [{"id": lost[0]}])}:
            raise Refused("the lost servers are listed")

    stage.must("an unsafe recovery does not take effect", has_taken_effect, 90)
    for server in lost:
        stage.next_host += 1
        before = set(os.listdir(f"{g.dir}/servers"))
        stage.insist("add", "--site", sites[server], "--listen", ",".join(g.addresses(stage.next_host)))
        (added,) = map(int, set(os.listdir(f"{g.dir}/servers")) - before)
        stage.join(added)
        g.start(added)
    stage.world.set(loaded=True)
    command.join()
    stage.heal()
    stage.record("unsafe_recovery_ended", t0=t0, stopped=stopped)
    stage.world.set(fetching=True)
    stage.storm(stage.options.seconds / 3)
