"""What the spot checks share."""

import base64
import glob
import http.client
import json
import os
import socket
import ssl
import time

import https
import wire
from group import noise
from handshake import Credentials, Handshake
from rig import Rig

WAIT_S = 120
groups = []


def last_words(group):
    """Whether each server has exited, and the end of its log, which goes with the group's folder."""
    log_of = lambda server: open(f"{group.root}/server{server}.log", errors="replace").read()[-1500:]
    return "".join(f"server {n}, exit {it.poll()}:\n{log_of(n)}" for n, it in group.servers.items())


def eventually(what, is_so):
    deadline = time.monotonic() + WAIT_S
    while not is_so():
        assert time.monotonic() < deadline, f"not within {WAIT_S} s: {what}\n" + "".join(
            it.run("status").stdout + last_words(it) for it in groups
        )
        time.sleep(0.5)


def with_a_van(sites=(2, 2, 1), **options):
    groups.append(group := Rig(sites, **options).found())
    group.must("enroll", "van", "--home", "s1")
    assert group.send("van", noise(20), via=1, patience=WAIT_S)
    return group


def says(group, *words):
    said = group.run("status").stdout
    return all(word in said for word in words)


def heal(group):
    done = group.run("status", "--wait", "--timeout", f"{WAIT_S}s", timeout=2 * WAIT_S)
    assert done.returncode == 0, done.stdout


def connect(group, role, server=1):
    tls = ssl.create_default_context(cafile=f"{group.dir}/{role}/root.pem")
    tls.check_hostname = False
    tls.load_cert_chain(f"{group.dir}/{role}/cert.pem", f"{group.dir}/{role}/key.pem")
    return http.client.HTTPSConnection(f"{group.net}.{server}", 27102, context=tls, timeout=WAIT_S)


def call(connection, path, body=None):
    headers = {} if body is None else {"Content-Type": "application/json"}
    connection.request("GET" if body is None else "POST", f"/v1/{path}", body and json.dumps(body), headers)
    response = connection.getresponse()
    return response.status, response.read()


def session_of(group):
    return json.loads(call(connect(group, "reader"), "vehicles/van")[1])["session"]


def archived(group):
    """Gives the store, once the van's reports are there and nowhere else."""
    os.mkdir(lake := f"{group.root}/lake")
    group.must("archive", "set", lake, "--after", "1s")
    pieces = lambda folder: glob.glob(f"{folder}/**/*.parquet", recursive=True)
    eventually("it is archived", lambda: pieces(lake) and not pieces(f"{group.root}/data*"))
    return lake


def ask(group, path, via=1, role="reader", method="GET", body=...):
    """The status and the answer, after any number of 503s."""
    answers = []

    def is_answered():
        answers.append(https.call(group, via, role, method, f"/v1/{path}", body))
        return answers[-1][0] not in (0, 503)

    eventually(f"an answer to {path}", is_answered)
    return answers[-1]


def saved(group, name="van", via=1):
    """A vehicle's reports."""
    session, reports, end = ask(group, f"vehicles/{name}", via)[1]["session"], [], 1
    while len(reports) < end:
        page = ask(group, f"sessions/{session}/reports?from={len(reports)}", via)[1]
        reports, end = reports + [base64.b64decode(it["payload"]) for it in page["reports"]], page["end"]
    return reports


def shard(group, number=0):
    eventually("a status", lambda: group.status().get("shards"))
    return next(it for it in group.status()["shards"] if it["id"] == {"shard": number})


def health(group, server):
    return https.call(group, server, "admin", "GET", "/v1/health", timeout=2)[1]


def files_with(needle, *folders):
    found = []
    for path in (path for folder in folders for path in glob.glob(f"{folder}/**", recursive=True)):
        try:
            found += [path] * (needle in open(path, "rb").read())
        except OSError:  # a folder, or a file that has gone
            pass
    return found


def credentials_of(group, name="van"):
    return f"{group.dir}/vehicles/{name}/credentials.json"


def save_a_needle(group):
    """Gives bytes of a new report, which cannot be compressed and so can be searched for on disks."""
    assert Probe(group).connect().saves(report := os.urandom(1000))
    return report[400:440]


class Probe:
    """A vehicle that sends just what it is told to, whatever the protocol's rules say."""

    def __init__(self, group, name="van", via=1, file=None):
        self.credentials = Credentials.from_json(json.load(open(file or credentials_of(group, name))))
        self.link, self.to = socket.socket(type=socket.SOCK_DGRAM), (f"{group.net}.{via}", 27100)
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)

    def replies(self, seconds):
        ends = time.monotonic() + seconds
        while (left := ends - time.monotonic()) > 0:
            self.link.settimeout(left)
            try:
                datagram, self.heard_from = self.link.recvfrom(2048)
            except TimeoutError:
                return
            yield datagram

    def welcome(self, seconds=WAIT_S):
        """Its body, or None if there is only silence."""
        handshake, ends = Handshake(self.credentials), time.monotonic() + seconds
        while time.monotonic() < ends:
            self.link.sendto(handshake.hello(), self.to)
            for reply in self.replies(0.5):
                if body := handshake.open_welcome(reply):
                    return body
                if (key := handshake.offered_key(reply)) and self.credentials.adopt(key):
                    handshake = Handshake(self.credentials)
                    break
                handshake.take_cookie(reply)

    def take(self, body):
        self.grant, self.sent = wire.Grant.parse(body[1:], time.monotonic()), []
        self.position = self.grant.position

    def connect(self):
        eventually("a grant", lambda: (body := self.welcome()) and body[0] == 0 and not self.take(body))
        return self

    def epoch(self):
        return self.grant.clock.epoch_at(time.monotonic(), self.grant.period_s)

    def packet(self, reports, start=None, epoch=None, extras=()):
        start, epoch = start or self.position, epoch or self.epoch()
        self.sent.append(self.grant.seal_packet(len(self.sent), epoch, start, reports, True, extras))
        return self.sent[-1]

    def acks(self, *packets, seconds=2):
        """Sends each once, and gives the acks that come in that time."""
        acks = {}
        for packet in packets:
            self.link.sendto(packet.datagram, self.to)
        for reply in self.replies(seconds):
            if ack := self.grant.open_ack(reply, packets, time.monotonic()):
                acks[ack.answers.number] = ack
            if len(acks) == len(packets):
                break
        return list(acks.values())

    def answer(self, reports, **options):
        """The first answer but Busy, to as many tries as that takes."""
        ends = time.monotonic() + WAIT_S
        while time.monotonic() < ends:
            for ack in self.acks(self.packet(reports, **options), seconds=1):
                if ack.outcome != wire.Outcome.BUSY:
                    self.position = ack.position or self.position
                    return ack
                time.sleep(ack.retry_s)
        raise AssertionError("a packet is not answered")

    def saves(self, *reports, **options):
        return self.answer(list(reports), **options).outcome == wire.Outcome.SAVED
