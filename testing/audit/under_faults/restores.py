"""The group is lost, and restored from the archive alone, or with a cold copy of its disks."""

import os
import random
import shutil
import signal
import subprocess as sp
import time
from time import time as now

import tails
from faults import PASSING_FAULTS
from readers import Reader, Refused
from stage import FAR_SITES
from world import spawn


def stop_all_in_the_midst(stage):
    """Of a split and a purge, with whatever the last faults have left undone."""

    def attempt(work, *args):
        try:
            work(random.Random(stage.dice.random()), *args)
        except Refused:
            pass

    threads = [spawn(stage.record, attempt, stage.erase, True)]
    time.sleep(stage.dice.uniform(0, 4))
    stage.splits -= 1
    threads.append(spawn(stage.record, attempt, stage.change_servers, "split"))
    time.sleep(stage.dice.uniform(0.3, 1.6))
    for server in stage.members:
        stage.g.servers[server].send_signal(signal.SIGSTOP)
    stage.kill(*stage.members, reboot=True)
    for thread in threads:
        thread.join()


def lose_and_restore(stage, how):
    g, dice, old, is_abrupt = stage.g, stage.dice, sorted(stage.members), stage.options.seed % 4 >= 2
    is_abrupt &= "tails" not in stage.options.also
    if how != "archive":
        stage.storm(10) if is_abrupt else time.sleep(dice.uniform(2, 10))
        stage.servers_are_left_alone = True
        old = sorted(stage.members)
        stop_all_in_the_midst(stage) if is_abrupt else stage.kill(*old, reboot=True)
        stage.record("copied")
        stage.copies = {}
        for server in old:
            sp.run(["cp", "-a", g.data(server), f"{stage.root}/copy{server}"], check=True)
        stage.say("every disk has been copied")
        g.start(*old)
    if how == "archive" and is_abrupt:
        stage.record("unsure")  # later erasures may not reach the backups
        stage.keys_are_left_alone = True
        stage.storm(stage.options.seconds / 5)
        stop_all_in_the_midst(stage)
        stage.keys_are_left_alone = False
    else:
        stage.storm(stage.options.seconds / 5)
        stage.heal()
        if "tails" in stage.options.also:
            tails.await_a_claim(stage)
        time.sleep(10)  # for the backups to follow the last erasure and revocation
        stage.kill(*stage.members, reboot=True)
    stage.stop_followers()
    stage.record("disaster", how=how)
    reader = Reader(stage.world, stage.record, dice)
    stage.calm_since = now()
    for lake in stage.lakes:
        stage.insist("table", lake, "--once")
    reader.table(archived=True)
    time.sleep(7)  # no call spans both histories
    stage.history, stage.servers_are_left_alone = 1, False
    plan = "".join(f'[[site]]\nname = "s{n}"\nlocation = [{n}.0, 0.0]\n' for n in (1, 2, 3))
    sites = [f"s{n % 3 + 1}" for n in range(dice.choice([5, 6, 7]))]
    for n, site in enumerate(FAR_SITES if stage.far_lake else []):
        plan += f'[[site]]\nname = "{site}"\nlocation = [9.0, {n}.0]\nregion = "far"\n'
        sites += [site] * 2
    for n, site in enumerate(sites):
        vehicles, peers, api = g.addresses(101 + n)
        plan += f'[[server]]\nsite = "{site}"\n'
        plan += f'listen = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n'
    open(f"{stage.root}/plan2.toml", "w").write(plan)
    disks, has_removed_some = [f"{stage.root}/copy{it}" for it in old], not stage.members.issuperset(old)
    if is_booted := how == "disks" and "booted" in stage.options.also:
        disks = start_on_the_copies(stage, old)
    old_dir, g.dir, stage.members = g.dir, f"{stage.root}/group2", set()
    stores = [word for lake in stage.lakes for word in ("--from", lake)]
    if how == "disks":
        stores += ["--trust-removed-disks"] * has_removed_some + ["--disk", *disks]
    restore(stage, "--old-dir", old_dir, *stores, "--plan", f"{stage.root}/plan2.toml")
    for folder in stage.world.stores():
        shutil.rmtree(folder)  # as the page says to
    stage.hand_out_credentials(old_dir)
    stage.join(*map(int, os.listdir(f"{g.dir}/servers")))
    is_booted or stage.record("restarted")
    signal_clients(stage, signal.SIGCONT)
    stage.record("restoring")
    g.start(*sorted(stage.members))
    bootstrap(stage)
    stage.find_store()
    stage.record("restored")
    stage.heal()
    stage.record("healed")
    stage.must("the list fails after the restore", reader.listing)
    time.sleep(8)


def start_on_the_copies(stage, servers):
    """The judge takes any ack of theirs for a broken promise. Returns their disks."""
    for server in servers:
        shutil.rmtree(stage.g.data(server), ignore_errors=True)
        sp.run(["cp", "-a", f"{stage.root}/copy{server}", stage.g.data(server)], check=True)
    stage.record("restarted")
    signal_clients(stage, signal.SIGCONT)
    stage.g.start(*servers)
    time.sleep(6)
    stage.kill(*servers, reboot=True)
    return list(map(stage.g.data, servers))


def bootstrap(stage):
    """If it is harried, the new servers and the store fail from the start."""
    ends = now() + 25

    def harry(n):
        dice = random.Random(f"{stage.options.seed} {n}")
        while now() < ends:
            stage.fault(dice, PASSING_FAULTS)
            time.sleep(dice.uniform(0, 3))

    threads = [spawn(stage.record, harry, n) for n in range(2 * ("harry" in stage.options.also))]
    stage.calm_since = ends + 12 if threads else now()
    stage.insist("bootstrap")
    for thread in threads:
        thread.join()


def signal_clients(stage, how):
    for client in stage.clients:
        os.kill(client.pid, how)


def restore(stage, *flags):
    """If it is harried, the command is killed twice, and the store fails while it runs."""
    dice, ends = random.Random(stage.dice.random()), now() + 25

    def flicker():
        dice = random.Random(stage.options.seed)
        while now() < ends - 15:
            time.sleep(dice.uniform(0, 0.6))
            stage.unmount(dice.choice(stage.lakes), dice.uniform(0.02, 0.3))

    is_harried = "harry" in stage.options.also
    threads = [spawn(stage.record, flicker) for _ in range(is_harried)]
    stage.calm_since = ends + 12 if threads else now()
    for attempt in range(2 * is_harried):
        if (
            stage.run("restore", *flags, "--yes", timeout=dice.uniform(0.05, 0.4) + 6 * attempt).returncode
            == 0
        ):
            break
    else:
        stage.insist("restore", *flags, "--yes", timeout=120)
    for thread in threads:
        thread.join()
