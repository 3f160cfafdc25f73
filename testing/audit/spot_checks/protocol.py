"""What the servers do with packets that no honest vehicle sends."""

import glob
import re
import time

import https
from kit import Probe, ask, eventually, saved, session_of, with_a_van
from rig import Rig
from wire import Epoch, Extra, Outcome


def packets_wait_for_their_turn_and_a_gap_saves_nothing_yet():
    """P52, P58"""
    group = with_a_van()
    probe = Probe(group).connect()
    assert probe.saves()
    ahead, began = probe.packet([b"ahead"], probe.position.after(b"never")), time.monotonic()
    assert [it.outcome for it in probe.acks(ahead, seconds=10)] == [Outcome.GAP]
    assert time.monotonic() - began >= 0.095
    assert len(saved(group)) == 20
    time.sleep(4)  # A shard may keep it for 3 s.
    assert probe.saves(b"instead") and saved(group)[20:] == [b"instead"]
    fenced = probe.packet([b"fenced"], probe.position.after(b"never"))
    assert [it.outcome for it in probe.acks(fenced, seconds=10)] == [Outcome.GAP]
    assert probe.connect().saves(b"report 21") and saved(group)[21:] == [b"report 21"]

    def are_all_held(count):
        """The first goes last. A busy machine may delay it by over 100 ms, and then Gap is right."""
        packets, position = [], probe.position
        for n in range(count + 1):
            packets.append(probe.packet([b"report %d" % (position.next)], position))
            position = packets[n].end
        acks = probe.acks(*packets[1:], packets[0], seconds=10)
        assert probe.saves()
        return probe.position == position and all(it.outcome != Outcome.GAP for it in acks)

    eventually("64 are held", lambda: are_all_held(64))
    are_all_held(100)
    assert saved(group)[21:] == [b"report %d" % n for n in range(21, probe.position.next)]


def a_replay_from_a_wrap_of_the_numbers_ago_saves_nothing():
    """P56"""
    group = with_a_van()
    group.must("quota", "--reports-per-s", 100000, "--bytes-per-s", 10000000, "--backlog", 1000000)
    first = Probe(group).connect()
    assert first.saves(b"only once")
    captured, wrap = first.sent[-1], 20 + 65536
    while first.saves(*[b"x"] * 255):  # It breaks rule 7, so the shard must stop it.
        assert first.position.next <= 20 + 32768
    second = Probe(group).connect()
    while second.position.next < wrap:
        if not second.saves(*[b"x"] * min(255, wrap - second.position.next)):
            second.connect()
    assert not any(ack.saved_now for _ in range(3) for ack in first.acks(captured))
    assert len(reports := saved(group)) == wrap and reports.count(b"only once") == 1


def an_old_periods_key_ends_and_does_not_come_round():
    """P43, P56"""
    group = Rig([2, 2, 1])
    for path in glob.glob(f"{group.dir}/**/founding.json", recursive=True):
        group.edit(path, r'("period_ms": *)\d+', r"\g<1>10000")
    group.found().must("enroll", "van", "--home", "s1")
    probe = Probe(group).connect()
    assert probe.saves(b"first")
    old, withheld = probe.epoch(), probe.packet([b"withheld"])
    while probe.epoch().period < old.period + 2:
        time.sleep(0.1)
    while probe.epoch().period < old.period + 18:
        assert not any(ack.outcome == Outcome.SAVED for ack in probe.acks(withheld))
        time.sleep(1)
    assert probe.saves(b"second") and saved(group) == [b"first", b"second"]


def a_ticket_outlives_15_steps_and_not_16():
    """P46"""
    group = with_a_van()
    probe = Probe(group).connect()
    assert probe.grant.expires - time.monotonic() <= 28 * 3600
    period, step = probe.epoch()
    for later in range(1, 16):
        group.must("rekey")
        assert probe.saves(b"step", epoch=Epoch(period, step + later))
    group.must("rekey")
    time.sleep(10)
    acks = probe.acks(*(probe.packet([b"late"], epoch=Epoch(period, step + it)) for it in range(16)))
    assert not any(ack.outcome == Outcome.SAVED for ack in acks) and len(saved(group)) == 35


def tickets_are_rationed():
    """P57"""
    group, began = with_a_van(), time.monotonic()
    probe, used = Probe(group), 1
    while (body := probe.welcome())[0] == Outcome.GRANT or body[3] != 1:
        if body[0] == Outcome.GRANT:
            probe.take(body)
            used += probe.saves()
        assert used <= 1002 + (time.monotonic() - began) / 4
    assert body[0] == Outcome.BUSY and used >= 1000, used
    time.sleep(4.5)
    assert probe.welcome()[0] == Outcome.GRANT


def a_tickets_first_packet_declares():
    """P60"""
    group = with_a_van()
    supports = lambda: ask(group, f"sessions/{session_of(group)}")[1]["supports"]
    probe = Probe(group).connect()
    assert probe.saves(extras=[Extra(40, b"unknown"), Extra(1, b"\x12\x34more"), Extra(99, b"")])
    assert probe.saves(b"report", extras=[Extra(1, b"\xff\xff"), Extra(77, b"unknown")])
    assert supports() == 0x1234 and saved(group)[20:] == [b"report"]
    assert probe.connect().saves() and supports() == 0


def sprayed_replays_write_nothing():
    """P190"""
    group = with_a_van()
    probe = Probe(group).connect()
    assert all(probe.saves(b"report") for _ in range(200))

    def count(name):
        pages = [https.call(group, server, "admin", "GET", "/metrics")[1] for server in range(1, 6)]
        return sum(float(n) for page in pages for n in re.findall(rf"(?m)^{name}\S* (\S+)$", page))

    def syncs_a_second(packets):
        before, began = count("wrenfield_sync_seconds_count"), time.monotonic()
        for n in range(1000):
            for server in range(1, 6) if packets else []:
                probe.link.sendto(packets[n % len(packets)].datagram, (f"{group.net}.{server}", 27100))
            time.sleep(0.02)
        return (count("wrenfield_sync_seconds_count") - before) / (time.monotonic() - began)

    idle, sprayed = syncs_a_second([]), syncs_a_second(probe.sent)
    print(f"syncs a second: {idle:.1f} when idle, and {sprayed:.1f} amid 250 replays a second")
    assert len(list(probe.replies(1))) > 100 and 0 < sprayed < idle * 1.5 + 2 and len(saved(group)) == 220


def a_rekey_reaches_a_new_sites_shard():
    """P42"""
    group = with_a_van()
    group.count += 1
    group.must("add", "--site", "new", "--location", "4,0", "--listen", ",".join(group.addresses(6)))
    group.tune(6)
    group.start(6)
    group.must("add", "--resume", 6)
    group.must("enroll", "cab", "--home", "new")
    probe = Probe(group, "cab").connect()
    assert probe.credentials.session >> 48 >= 5 and probe.saves(b"before")
    group.must("rekey")
    time.sleep(10)
    assert probe.answer([b"after"]).outcome == Outcome.STALE and saved(group, "cab") == [b"before"]


def a_server_replies_from_the_address_that_it_was_sent_to():
    """P38"""
    group = Rig([2, 2, 1])
    port = 20000 + int(group.net.split(".")[2])
    group.edit(group.config(1), r'vehicles = ".*"', f'vehicles = "0.0.0.0:{port}"')
    group.found().must("enroll", "van", "--home", "s1")
    probe = Probe(group)
    for host in (1, 77, 78):
        probe.to = f"{group.net}.{host}", port
        assert probe.connect().heard_from == probe.to
        assert probe.saves(b"report") and probe.heard_from == probe.to
