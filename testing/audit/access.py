"""Credentials and vehicles' keys are ended, and then servers forget that they were."""

import time
from time import sleep

from api import Connection, tls_context
from attacks import Intruder, exchange, greet
from group import wait_until
from pasts import with_a_past
from wire import Epoch


def credentials(found, dice):
    """A reader and an admin are revoked, with connections open and one server down."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, group = stage.faults, stage.group
    reports = f"/v1/sessions/{stage.honest[0].session:016x}/reports?limit=1"
    contexts = {}
    for role in ("reader", "admin"):
        stage.operate("credential", "issue", role, f"lost-{role}")
        contexts[role] = tls_context(group.dir / "reader", group.dir / "credentials" / f"lost-{role}.{role}")
    connections = {
        (s, role): Connection(s.host, tls) for s in group.servers for role, tls in contexts.items()
    }
    for connection in connections.values():
        wait_until("a new credential to work", lambda c=connection: c.call("GET", reports)[0] == 200)

    def expect_refusals(servers, when, for_s=0):
        until, answered = time.monotonic() + for_s, []
        while True:
            for (server, role), connection in connections.items():
                if server in servers and connection.call("GET", reports)[0] == 200:
                    answered.append((server.id, role))
            if time.monotonic() > until:
                break
        stage.tried("revoked", not answered, f"no report for a revoked credential {when}: {answered[:3]}")

    faults.back_up(*group.servers)
    unreached, *reached = dice.sample(group.servers, 5)
    faults.kill(unreached)
    for role in contexts:
        stage.operate("credential", "revoke", f"lost-{role}")
    expect_refusals(reached, "on connections that were open")
    faults.start(unreached)
    expect_refusals([unreached], "at a server that was down", for_s=3)
    stage.recover()

    for lose in (faults.roll_back, faults.wipe):
        for everyone in (False, True):
            forgetful = dice.sample(group.servers, 2)
            faults.lose_power(*(group.servers if everyone else forgetful))
            lose(*forgetful)
            faults.start(*forgetful)
            if everyone:  # each of the two can show the other the same old list
                sleep(2)
                faults.start(*(server for server in group.servers if not server.process))
            expect_refusals(forgetful, f"after {lose.__name__}", for_s=4)
            stage.recover()
    for server in group.servers:
        status, _ = connections[server, "admin"].call("POST", "/v1/flush")
        stage.tried("revoked", status in (None, 401, 403), f"a revoked admin's command is refused ({status})")


def replaced(found, dice):
    """A tracker is replaced, while the old one keeps its key, its ticket and a ticket that it never used."""
    stage, _ = with_a_past(found, dice, can_lose_power=True)
    faults, group = stage.faults, stage.group

    def lose_two(how):
        def blow(leader):
            victims = leader, dice.choice([server for server in group.servers if server is not leader])
            faults.kill(*victims)
            how(*victims)

        return blow

    def forget_in_a_blackout(leader):
        faults.black_out_and_read_disks()
        faults.roll_back(leader)

    blows = (lambda _: None, lose_two(faults.roll_back), lose_two(faults.wipe), forget_in_a_blackout)
    for number, blow in enumerate(blows):
        old = Intruder(stage, dice.choice(group.servers))
        name, session = stage.last_name(), old.credentials.session
        old.insist([], [b"old"])
        unused = old.welcome(old.credentials)
        if number % 2:
            stage.operate("revoke", name)
        leader = group.leader_of(session)
        faults.back_up(*group.servers)
        new_credentials = group.enroll(name, "--replace")
        blow(leader)
        stage.recover()

        for history in ([b"old"], [b"old", b"new"]):
            if b"new" in history:
                Intruder(stage, old.server, new_credentials).insist([b"old"], [b"new"])
            packets = [
                old.packet(history, [b"replaced"], grant, Epoch(period, step + ahead)).datagram
                for grant in (old.grant, unused)
                for period, step in [grant.clock.epoch]
                for ahead in range(16)
            ]
            for server in dice.sample(group.servers, 2):
                exchange(server, packets)
            if grant := greet(leader, old.credentials):
                old.ask(history, [b"replaced"], grant)
            stage.tried("revoked", not grant, "a replaced key gets no ticket")
            stage.tried("revoked", old.saved() == history, f"the old tracker adds nothing to {history}")
