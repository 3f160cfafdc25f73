"""The vehicle's library, as `wrenfield send` and as the C library, with an attacker on its path."""

import ctypes
import json
import os
import random
import re
import select
import shutil
import socket
import subprocess as sp
import sys
import threading
import time
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

import wire
from group import noise
from handshake import Credentials, Handshake
from kit import WAIT_S, Probe, credentials_of, saved, with_a_van
from rig import Rig
from wire import Kind, kind_of

BAD_CREDENTIALS, FOREIGN_FLASH, REPORTS_LOST = -5, -6, 7


class Attacker:
    """It stands where server 9 would. `up` and `down` give the datagrams to pass on in the place of one."""

    def __init__(self, group):
        self.sent, self.answered, self.dice = [], [], random.Random(1)
        self.up = self.down = lambda datagram: [datagram]
        self.near, self.far = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        self.near.bind((f"{group.net}.9", 27100))
        self.server = f"{group.net}.1", 27100
        threading.Thread(target=self.carry, daemon=True).start()

    def carry(self):
        while True:
            for link in select.select([self.near, self.far], [], [])[0]:
                datagram, source = link.recvfrom(2048)
                if link is self.near:
                    self.vehicle = source
                    self.sent.append(datagram)
                    for each in self.up(datagram):
                        self.far.sendto(each, self.server)
                else:
                    self.answered.append(datagram)
                    self.reply(*self.down(datagram))

    def reply(self, *datagrams):
        for datagram in datagrams:
            self.near.sendto(datagram, self.vehicle)
        return []

    def flipped(self, datagram):
        at = self.dice.randrange(len(datagram))
        return datagram[:at] + bytes([datagram[at] ^ 1 << self.dice.randrange(8)]) + datagram[at + 1 :]

    def any_earlier(self, count):
        return [self.dice.choice(self.answered) for _ in range(count * bool(self.answered))]

    def no_packet_number_recurs(self):
        seen, packets = {}, [it for it in self.sent if kind_of(it) == Kind.PACKET]
        return all(seen.setdefault((it[1:17], it[18:20]), it) == it for it in packets)


def send(group, lines, via=1, patience=WAIT_S):
    flags = "--to", group.addresses(via)[0], "--patience", patience
    return group.run("send", "van", *flags, input="".join(f"{it}\n" for it in lines), timeout=600)


def encoded(lines):
    return [line.encode() for line in lines]


def only_a_true_ack_erases_and_no_reply_mutes_a_vehicle():
    """P61, P62, P65"""
    group = with_a_van()
    path, lines = Attacker(group), noise(600, 200)
    assert not send(group, lines[:100], 9).returncode

    # No report gets through, and every earlier reply comes instead, as it was and altered.
    def forge(datagram):
        if kind_of(datagram) == Kind.HELLO or len(datagram) <= 54:
            return [datagram]
        earlier = path.any_earlier(10)
        return path.reply(
            *earlier, *map(path.flipped, earlier), bytes([0xC0 + datagram[19] % 64, *bytes(28)])
        )

    path.up = forge
    assert send(group, lines[100:200], 9, 10).returncode and len(saved(group)) == 120

    # Every true reply comes, but behind hints, cookies, replays and forgeries.
    def harass(datagram):
        key_id = next(it for it in reversed(path.sent) if kind_of(it) == Kind.HELLO)[1:7]
        path.reply(bytes([Kind.EXPIRED]) + datagram[-8:] + key_id, bytes([Kind.COOKIE]) + datagram[-16:] * 2)
        return [datagram] * path.dice.choice([0, 1, 1, 1, 2])

    path.up, path.down = harass, lambda it: [path.flipped(it), *path.any_earlier(3), it, it]
    before, began = len(path.sent), time.monotonic()
    threading.Timer(1, group.must, ["rekey"]).start()
    assert not send(group, lines[200:], 9).returncode
    handshakes = {it[23:] for it in path.sent[before:] if kind_of(it) == Kind.HELLO}
    assert len(handshakes) <= 2 + 2 * (time.monotonic() - began), len(handshakes)
    assert saved(group)[20:] == encoded(lines) and path.no_packet_number_recurs()


def a_clone_or_a_rollback_loses_nothing_and_is_told():
    """P61, P62, P63"""
    group = with_a_van()
    path, folder = Attacker(group), os.path.dirname(credentials_of(group))
    path.up = lambda it: [it] * (len(it) <= 54 or kind_of(it) == Kind.HELLO)
    assert send(group, held := noise(3), 9, 3).returncode
    assert Probe(group).connect().saves(b"a", b"b", b"c")  # Other bytes take the numbers that it sent.
    path.up = lambda it: [it]
    shutil.copytree(folder, f"{group.root}/earlier")
    assert not (done := send(group, [], 9)).returncode and "numbered" in done.stderr, done
    assert not send(group, ["later"], 9).returncode
    assert saved(group)[20:] == [b"a", b"b", b"c", *encoded(held), b"later"]
    shutil.rmtree(folder)
    shutil.copytree(f"{group.root}/earlier", folder)
    assert not (done := send(group, ["last"], 9)).returncode and "numbered" in done.stderr, done
    assert saved(group)[27:] == [*encoded(held), b"last"] and path.no_packet_number_recurs()


def a_vehicle_takes_only_a_later_key_of_its_own_root():
    """P64"""
    group, other = with_a_van(), Rig([2, 2, 1]).found()
    path, offers = Attacker(group), []

    def note_key(of, name):
        of.must("enroll", name)
        probe = Probe(of, name).connect()
        offers.append(b"".join(map(bytes, probe.credentials.handshake_key)))

    note_key(group, "first")
    group.must("rekey", "--fresh")
    note_key(group, "second")
    assert not send(group, ["second"], 9).returncode
    group.must("rekey", "--fresh")
    note_key(group, "third")
    other.must("rekey", "--fresh")
    note_key(other, "stranger")
    earlier, present, later, strangers = offers
    altered = later[:6] + strangers[6:38] + later[38:]

    def offer(hello):
        keys = [hello[-16:] + key for key in (earlier, strangers, altered)] + [bytes(16) + later]
        return path.reply(*(bytes([Kind.NEW_KEY]) + key for key in keys))

    def key_ids(up):
        path.up, before = up, len(path.sent)
        assert send(group, [], 9, 3).returncode
        return {it[1:7] for it in path.sent[before:]}

    path.up = lambda _: []
    assert send(group, ["held"], 9, 1).returncode
    assert key_ids(offer) <= {earlier[:6], present[:6]}
    key_ids(lambda hello: path.reply(bytes([Kind.NEW_KEY]) + hello[-16:] + later))
    assert path.sent[-1][1:7] == later[:6]  # So those offers were well made.
    assert key_ids(lambda hello: path.reply(bytes([Kind.NEW_KEY]) + hello[-16:] + present)) == {later[:6]}
    for root in (1, 2):
        group.must("root", "roll", f"{group.dir}/successor/root-{root}.key")
        if root == 1:  # A second rollover waits until the first root has been retired.
            retire_the_old_root(group)
    assert not send(group, ["woken"]).returncode and saved(group)[20:] == [b"second", b"held", b"woken"]


def retire_the_old_root(group):
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server)
        group.start(server)
        group.await_health()
    group.must("root", "retire", "--yes")


def a_narrow_path_passes_218_bytes_and_names_what_it_cannot():
    """P66"""
    group = with_a_van()
    path, lines = Attacker(group), [line[:218] for line in noise(40)]
    path.up = lambda it: [it] * (len(it) <= 256)
    assert not send(group, lines, 9).returncode and saved(group)[20:] == encoded(lines)
    assert (done := send(group, ["x" * 600], 9, 30)).returncode and "path" in done.stderr, done
    # Overload loses short packets as it does long ones.
    path.up, before = lambda it: [it] * (path.dice.random() < 0.8), len(path.sent)
    assert not send(group, noise(300, 100), 9).returncode and len(saved(group)) == 361
    sizes = sorted(len(it) for it in path.sent[before:])
    assert sizes[len(sizes) // 2] > 256, sizes


def the_outbox_survives_a_power_cut():
    """P67
    It needs root and mkfs.ext4."""
    sys.path.append(str(Path(__file__).resolve().parents[1]))
    from disk import Disk

    group, dice = with_a_van(), random.Random(1)
    disk, path = Disk(Path(group.root) / "tracker", can_lose_power=True), Attacker(group)
    try:
        group.must("enroll", "cab", "--home", "s1")
        disk.data.mkdir()
        file = shutil.copy(credentials_of(group, "cab"), disk.data)
        os.sync()
        command = group.command("send", "--credentials", file, "--to", group.addresses(9)[0])
        made, owed = [], set()
        for cut in range(12):
            # In every other life nothing arrives, and it gives up, saying that its outbox has the lines.
            gives_up, lines = cut % 2, [b"%06d" % (len(made) + n) * 100 for n in range(dice.randint(20, 60))]
            path.up = lambda it, gives_up=gives_up: [] if gives_up else [it]
            with sp.Popen([*command, "--patience", "1"], stdin=sp.PIPE, stderr=sp.PIPE, bufsize=0) as sender:
                made += lines
                sender.stdin.write(b"".join(line + b"\n" for line in lines))
                sender.stdin.close()
                if gives_up:
                    assert sender.wait() == 1
                    owed |= set(lines[: int(re.search(rb"the (\d+) line", sender.stderr.read())[1])])
                time.sleep(dice.uniform(0, 0.3) * (not gives_up))
                sender.kill()
            disk.lose_power()
            disk.regain_power()
            path.up = lambda it: [it]  # It takes no more lines until its outbox is empty.
            assert not sp.run(command, input=b"", capture_output=True).returncode
        reports = saved(group, "cab")
        assert reports == sorted(set(reports)) and set(reports) <= set(made)
        assert len(owed) > 50 and owed <= set(reports), (len(owed), len(owed - set(reports)))
    finally:
        sp.run(["umount", "-l", disk.data.parent])


def a_tracker(group, name, via=1):
    import tracker  # It builds the C library.

    group.must("enroll", name, "--home", "s1")
    return tracker, tracker.Tracker(credentials_of(group, name), group.addresses(via)[0])


def flash_keeps_what_it_took_through_power_cuts_and_wear():
    """P68, P69, P70"""
    group, dice = with_a_van(), random.Random(1)
    tracker, cab = a_tracker(group, "cab")
    bytes_left, stuck, dead = [0], {}, set()

    def put(at, new):
        """The power fails after so many bytes, and leaves the next half changed."""
        if cab.has_power and at // 4096 not in dead:
            count = min(len(new), bytes_left[0])
            cab.flash[at : at + count], bytes_left[0] = new[:count], bytes_left[0] - count
            if count < len(new):
                cab.flash[at + count] ^= (cab.flash[at + count] ^ new[count]) & dice.getrandbits(8)
                cab.has_power = False
            for place, bit in stuck.items():
                cab.flash[place] &= ~bit

    def write(_, at, data, length):
        old = cab.flash[at : at + length]
        put(at, bytes(a & b for a, b in zip(old, ctypes.string_at(data, length), strict=True)))

    cab.platform.write = tracker.MOVE(write)
    cab.platform.erase = tracker.ERASE(lambda _, at: put(at, b"\xff" * 4096))
    taken, made = [], 0
    for life in range(400):
        bytes_left[0] = dice.choice([dice.randrange(300), dice.randrange(12000)])
        if life == 200:
            stuck[5 * 4096 + 100] = 4
        if life == 300:
            dead.add(9)
        assert cab.boot() == 0 or not cab.has_power
        for _ in range(dice.randint(0, 30)):
            made += 1
            report = b"%06d" % made + dice.randbytes(dice.randrange(200))
            if cab.has_power and cab.push(report) == 0 and cab.has_power:
                taken.append(report)
                if dice.random() < 0.02 and (at := cab.flash.find(report)) >= 0:
                    cab.flash[at + dice.randrange(len(report))] ^= 1 << dice.randrange(8)
            if cab.has_power and dice.random() < 0.05:
                cab.drain(dice.choice([0.002, 1]))
    bytes_left[0] = 1 << 40
    assert cab.boot() == 0 and cab.drain(WAIT_S)
    reports = saved(group, "cab")
    assert reports == sorted(set(reports)) and set(taken) <= set(reports) and len(taken) > 1000

    # Worse damage costs only the report that it touches, and is reported.
    for report in (three := [b"before" * 9, b"ruined" * 9, b"after!" * 9]):
        assert cab.push(report) == 0
    at = cab.flash.find(three[1])
    cab.flash[at : at + 20] = bytes(20)
    cab.statuses.clear()
    assert cab.boot() == 0 and cab.drain(WAIT_S) and REPORTS_LOST in cab.statuses
    assert saved(group, "cab")[len(reports) :] == three[::2]

    assert cab.push(b"kept") == 0
    own, (_, stranger) = cab.credentials, a_tracker(group, "stranger")
    for cab.credentials, refusal in (
        (bytes(len(own)), BAD_CREDENTIALS),
        (b"\xff" * len(own), BAD_CREDENTIALS),
        (stranger.credentials, FOREIGN_FLASH),
    ):
        assert cab.boot() == refusal
    group.must("enroll", "cab", "--replace")
    cab.credentials = tracker.Tracker(credentials_of(group, "cab"), group.addresses(1)[0]).credentials
    assert cab.boot() == 0 and cab.drain(WAIT_S) and saved(group, "cab")[-2:] == [three[2], b"kept"]


def leaked_keys_forge_no_ack_and_hold_no_vehicle_back():
    """P195"""
    group = with_a_van()
    path, (tracker, cab) = Attacker(group), a_tracker(group, "cab", 9)
    # With its random bytes known, its welcome can be opened, and so each of its keys can be leaked.
    cab.platform.random = tracker.RANDOM(lambda _, to, length: ctypes.memset(to, 7, length) and None)
    assert cab.boot() == 0 and cab.push(b"first" * 9) == 0 and cab.drain(WAIT_S)
    handshake = Handshake(Credentials.from_json(json.load(open(credentials_of(group, "cab")))), b"\7" * 32)
    body = [body for it in path.answered if (body := handshake.open_welcome(it))][0]
    grant = wire.Grant.parse(body[1:], time.monotonic())
    old, position = grant.clock.epoch, wire.Position().after(b"first" * 9)

    def ack(packet, key, body):
        header = bytes([Kind.LONG_ACK]) + packet[18:20] + os.urandom(12)
        return header + AESGCMSIV(key).encrypt(header[3:], body, header)

    ack_key = lambda packet: grant.ack_key(old, wire.number(packet[18:20]))
    says_saved = b"\1" + bytes(position.after(b"second" * 9)) + b"\1"
    path.up = lambda it: path.reply(ack(it, grant.packet_key(old), says_saved))
    assert cab.push(b"second" * 9) == 0 and not cab.drain(3)

    # Each packet under the old epoch is first told that this epoch has weeks left.
    clock = old.step.to_bytes(2, "big") + old.period.to_bytes(4, "big") + b"\xff" * 4
    path.up = lambda it: path.reply(ack(it, ack_key(it), b"\6" + clock)) + [it]
    group.must("rekey")
    time.sleep(10)
    assert cab.drain(WAIT_S) and saved(group, "cab") == [b"first" * 9, b"second" * 9]
    assert path.sent[-1][17] % 16 == (old.step + 1) % 16

    # With the very key of that ack, the same forgery works. So it was well made.
    old = old._replace(step=old.step + 1)
    says_saved = b"\1" + bytes(position.after(b"second" * 9, b"third" * 9)) + b"\1"
    path.up = lambda it: path.reply(ack(it, ack_key(it), says_saved))
    assert cab.push(b"third" * 9) == 0 and cab.drain(WAIT_S)
