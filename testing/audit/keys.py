"""Keys that must end though nobody kept time, and a root that is replaced under load."""

import json
import shutil
import subprocess
import time
from contextlib import suppress
from time import sleep

from api import Connection, tls_context
from attacks import Intruder, exchange, greet
from group import wait_until
from handshake import Credentials, Handshake
from pasts import with_a_past
from record import Granted, Rekeyed
from wire import Epoch, Kind, kind_of

PAST_THE_LIMIT_S = 12.5  # an old key may live for 10 s: keep trying it for a while longer
TICKET_GRACE_S = 60  # from docs/limits.md


def blackouts(found, dice):
    """Crashes and losses of power, some just after a rekey and with wall clocks that hide the gap."""
    stage, _ = with_a_past(
        found, dice, period_s=30, can_lose_power=True, shimmed=True, stragglers=6, hoarders=4
    )
    stage.bound_backlogs()
    faults, servers = stage.faults, stage.group.servers

    def crash():
        faults.kill(*servers)

    behind_s = 0
    for blow in (crash, faults.black_out_and_read_disks):
        for down_s, hidden_s in ((0, 0), (11, 11), (4, 3600)):
            for straggler in stage.stragglers:
                straggler.clings = True
            if down_s:
                stage.rekey()
            blow()
            sleep(down_s)
            behind_s += hidden_s
            faults.set_clocks(-behind_s, *servers)
            faults.start(*servers)
            sleep(PAST_THE_LIMIT_S - down_s / 2)
            stage.expect_progress("after a blackout")
            stage.renew_stragglers()
        behind_s = 0
        faults.set_clocks(0, *servers)
        stage.recover()


def tickets(found, dice):
    """A short blackout costs no handshake. One of 29 hours ends every ticket, once wall clocks show it."""
    stage, _ = with_a_past(found, dice, can_lose_power=True, shimmed=True, reboots=False)
    faults, group = stage.faults, stage.group
    welcomes = sum(driver.welcomes for driver in stage.honest)
    faults.black_out_and_read_disks()
    stage.recover()
    more = sum(driver.welcomes for driver in stage.honest) - welcomes
    stage.tried("blackout", not more, f"a short blackout causes no handshake, and not {more}")

    for hours, seen_at_once in ((29, True), (58, False)):
        thief = Intruder(stage, dice.choice(group.servers))
        faults.black_out_and_read_disks()
        if seen_at_once:
            faults.set_clocks(hours * 3600, *group.servers)
        faults.start(*group.servers)
        stage.expect_progress("after a blackout of over a day")
        if not seen_at_once:
            wait_until("the ticket to work while no clock shows its age", lambda t=thief: can_save(stage, t))
            faults.set_clocks(hours * 3600, *group.servers)
            sleep(TICKET_GRACE_S)
        stage.tried("blackout", not can_save(stage, thief), f"a ticket is dead at hour {hours}")
    faults.set_clocks(0, *group.servers)


def can_save(stage, thief):
    """Under the ticket's key for any step, in its own period or the group's present one."""
    before = thief.saved()
    period, step = thief.grant.clock.epoch
    periods = {period, stage.record[Granted][-1].clock.epoch.period}
    epochs = [Epoch(period, step + ahead) for period in periods for ahead in range(16)]
    for server in stage.group.servers[:2]:
        exchange(server, [thief.packet(before, [b"stolen"], epoch=epoch).datagram for epoch in epochs])
    return thief.saved() != before


def roots(found, dice):
    """The guide's procedure, twice, with the root key lost, a server away, a blackout and two old disks."""
    stage, _ = with_a_past(found, dice, can_lose_power=True, stragglers=4)
    stage.bound_backlogs()
    faults, group = stage.faults, stage.group
    sleeper = stage.enroll()
    for number in (1, 2):
        stolen = shutil.copytree(group.dir, group.scratch / f"stolen-{number}")
        (group.dir / "authority" / "root.key").unlink()
        faults.back_up(*group.servers)
        away, other = dice.sample(group.servers, 2)
        faults.kill(away)
        new_series(
            stage, number, "roll", group.dir / "successor" / f"root-{number}.key", "--without", away.id
        )
        faults.black_out_and_read_disks()
        faults.roll_back(away, other)
        outlast_the_old_keys(stage)

        stage.operate("credential", "issue", "admin", "operator", "--replace", "--out", group.dir / "admin")
        stage.operate("credential", "issue", "reader", "analyst", "--replace", "--out", group.dir / "reader")
        stage.reload_credentials()
        early = group.run_once(["root", "retire"])
        stage.tried("roots", early.returncode, "`root retire` refuses while it would cut servers off")
        for server in group.servers:
            stage.operate("credential", "issue", "server", server.id)
            faults.terminate(server)
            faults.start(server)
            group.command("status", "--wait")
        faults.back_up(*group.servers)
        new_series(stage, number, "retire")
        for folder in [group.dir / "reader", *(server.folder for server in group.servers)]:
            for name in ("root.pem", "revoked.txt"):
                shutil.copy(group.dir / "admin" / name, folder)
        stage.reload_credentials()
        forgetful = dice.sample(group.servers, 2)
        faults.lose_power(*forgetful)
        faults.roll_back(forgetful[0])
        faults.wipe(forgetful[1])
        outlast_the_old_keys(stage)
        expect_the_old_root_to_be_dead(stage, stolen)

    intruder = Intruder(stage, dice.choice(group.servers), follow_the_roots(stage, sleeper))
    intruder.insist([], [b"awake"])
    stage.tried("roots", intruder.saved() == [b"awake"], "a vehicle that slept through two roots is served")


def new_series(stage, root, *arguments):
    """Both `root roll` and `root retire` are also fresh rekeys."""
    for straggler in stage.stragglers:
        straggler.clings = True
    began, before = time.monotonic(), max(grant.series for grant in stage.record[Granted])
    stage.operate("root", *arguments)
    stage.record.add(Rekeyed(began, time.monotonic(), max(before + 1, root << 8)))


def outlast_the_old_keys(stage):
    stage.recover()
    sleep(PAST_THE_LIMIT_S)
    stage.renew_stragglers()


def expect_the_old_root_to_be_dead(stage, stolen):
    """With a copy of the group's whole folder from before the roll, less the successor."""
    group = stage.group
    shutil.rmtree(stolen / "successor")

    def as_thief(*arguments):
        # The commands refuse a retired root if they can see the group, so a thief keeps them from it.
        argv = [group.binary, "--dir", stolen, *arguments, "--api", "127.0.0.1:1"]
        with suppress(subprocess.TimeoutExpired):
            return subprocess.run(argv, capture_output=True, timeout=20).returncode == 0

    if not as_thief("credential", "issue", "admin", "thief"):
        raise RuntimeError("the old root could not even sign a certificate")
    reports = f"/v1/sessions/{stage.honest[0].session:016x}/reports?limit=1"
    for identity in (stolen / "admin", stolen / "credentials" / "thief.admin"):
        tls = tls_context(group.dir / "reader", identity)
        statuses = [Connection(server.host, tls).call("GET", reports)[0] for server in group.servers]
        stage.tried("roots", 200 not in statuses, f"the old root's {identity.name} reads nothing: {statuses}")

    name = f"forged-{stolen.name}"
    as_thief("enroll", name)
    file = json.loads((stolen / "vehicles" / name / "credentials.json").read_text())
    forged = follow_the_roots(stage, Credentials.from_json(file))
    grants = [greet(server, forged) for server in group.servers]
    stage.tried("roots", not any(grants), "a vehicle that the old root has since certified gets no ticket")


def follow_the_roots(stage, credentials):
    """Takes each new key that the three checks allow, until it has the one that honest vehicles have."""

    def is_current():
        handshake = Handshake(credentials)
        for reply in exchange(stage.group.servers[0], [handshake.hello()], first_only=True):
            if kind_of(reply) == Kind.NEW_KEY and (offered := handshake.offered_key(reply)):
                credentials.adopt(offered)
        return credentials.handshake_key == stage.honest[0].vehicle.credentials.handshake_key

    wait_until("a vehicle to follow the roots", is_current)
    return credentials
