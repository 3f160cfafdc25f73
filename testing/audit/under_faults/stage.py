"""A group under load, and its operator."""

import atexit
import base64
import contextlib
import glob
import json
import os
import random
import re
import shutil
import subprocess as sp
import threading
import time
from collections import Counter
from functools import partial
from time import time as now

from pyarrow import parquet

import guests
import judge
import settings
from faults import Faults
from limited import issue_a_limited_reader
from mailboxes import Mailboxes
from previous_release import BESIDE_TODAYS, PREVIOUS
from readers import Feed, Reader, Refused, persist
from rough import KINDS, Rough
from statuses import Statuses, WatchedRig
from world import ALIKE, Record, World, payload, repeats_itself, spawn

BROKER, FAR_SITES = "localhost:9092", ["f1", "f2", "f3"]


def voters_of_its_prefix(van, shards):
    parents = {shard["id"]["shard"]: shard["parent"] for shard in shards}
    root = lambda shard: shard if parents.get(shard) is None else root(parents[shard])
    return [set(it["voters"]) for it in shards if root(it["id"]["shard"]) == int(van["session"][:4], 16)]


class Stage(Faults, Rough, Mailboxes, Statuses):
    def __init__(self, options):
        self.options, self.dice = options, random.Random(options.seed)
        dice = self.dice
        self.sites = dice.choice([[2, 2, 2], [2, 2, 2], [2, 2, 1, 1, 1]])
        self.g = g = WatchedRig(
            self.sites,
            flush_bytes=dice.choice([16384, 65536, 262144]),
            replace_after_s=dice.choice([300, 300, 6]),
            shim=True,
            binary=options.first_binary,
        )
        self.after, self.root, self.lake = dice.choice([3, 8, 20]), g.root, f"{g.root}/lake"
        self.far_store, self.far_lake = (
            f"{g.root}/store-far",
            "region" in options.also and f"{g.root}/lake-far",
        )
        self.store, self.patience, self.archiving = f"{g.root}/store", options.patience, threading.Lock()
        for folder in ("record", "store", "lake"):
            os.mkdir(f"{g.root}/{folder}")
        sp.run(["mount", "--bind", f"{g.root}/store", self.lake], check=True)
        self.record, self.world, self.lock = (
            Record(f"{g.root}/record", "operator"),
            World(g.root),
            threading.RLock(),
        )
        self.members, self.busy, self.lost, self.losses, self.removing, self.revoked, self.splits = (
            set(),
            set(),
            0,
            0,
            0,
            set(),
            0,
        )
        self.copies, self.moves, self.told_to_leave = {}, 0, set()
        self.clients, self.followers, self.purges, self.unmounted, self.next_host = [], {}, [], False, 30
        atexit.register(self.close)
        # Whether the group has the features of version 4.
        self.is_finalised = options.upgrade in (None, PREVIOUS)
        g.before_a_start = partial(settings.before_a_start, self, random.Random(f"{options.seed} settings"))
        self.world.set(crowded=[], has_junk="junk" in options.also)
        self.world.set(vans=[], flaps=0, loaded=True, began=now(), target=0, store="", far_store=None)
        self.world.set(
            binary=g.binary, has_every_feature=False, has_sender=False, fetching=False, polling=False
        )
        self.join(*range(1, g.count + 1))
        g.found()
        self.calm_since = now()
        if self.far_lake:
            self.add_a_region()
        self.set_archive()
        self.find_store()
        if options.sink:
            self.start_broker()
        for _ in range(30):
            self.enrol(dice)
        if options.upgrade in (None, *BESIDE_TODAYS):
            self.use_every_feature()
        else:
            self.record("founded_before_version_3")
        shutil.copytree(g.dir, f"{g.root}/stale")
        self.say(f"sites {self.sites}, archive after {self.after} s, {g.tuning}")

    def use_every_feature(self):
        """Those that a group of 0.1.0 has only once it has been upgraded."""
        self.begin_commands()
        issue_a_limited_reader(self)
        self.world.set(has_every_feature=True)

    def add_a_region(self):
        for folder in (self.far_lake, self.far_store):
            os.mkdir(folder)
        sp.run(["mount", "--bind", self.far_store, self.far_lake], check=True)
        for n, site in enumerate(FAR_SITES * 2):
            flags = ["--region", "far", "--location", f"9,{n}"] * (n < len(FAR_SITES))
            self.insist("add", "--site", site, *flags, "--listen", ",".join(self.g.addresses(21 + n)))
            self.join(server := self.g.count + 1 + n)
            self.g.start(server)
        self.insist("add", "--resume", self.g.count + 1)
        self.g.await_health()

    @property
    def lakes(self):
        return [lake for lake in (self.lake, self.far_lake) if lake and "local" not in self.options.also]

    def set_archive(self):
        for lake, flags in zip(self.lakes, ([], ["--region", "far"]), strict=False):
            resume = ["--resume-others"] * (len(self.lakes) > 1)
            self.insist("archive", "set", lake, "--after", f"{self.after}s", *flags, *resume)

    def check_the_border(self):
        """Searches every disk and store for some reports of each region."""
        servers = [it for it in self.g.status().get("servers", []) if it["id"] in self.members]
        folders = [(self.g.data(it["id"]), it["region"] is not None) for it in servers]
        folders += [(self.store, False), (self.far_store, True)]
        needles = {
            is_far: [
                payload(van["v"], n)[12:28]
                for van in self.world.value["vans"]
                for n in range(0, 1000, 100)
                if van["far"] == is_far
            ]
            for is_far in (False, True)
        }
        at_home, abroad = set(), []
        for folder, is_far in folders:
            for path in glob.glob(f"{folder}/**", recursive=True):
                with contextlib.suppress(OSError):  # a folder, or a file that has gone
                    data = open(path, "rb").read().rstrip(b"\0")
                    at_home |= {needle for needle in needles[is_far] if needle in data}
                    abroad += [path] * any(needle in data for needle in needles[not is_far])
        self.record("border", at_home=len(at_home), abroad=abroad)

    def start_broker(self):
        import noida_db
        from confluent_kafka.admin import AdminClient, NewTopic

        program = os.path.join(os.path.dirname(noida_db.__file__), "noida-db")
        broker = sp.Popen(
            [
                program,
                "start",
                "--only",
                "kafka",
                "--kafka-port",
                "9092",
                "--data-dir",
                f"{self.root}/broker",
            ],
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        atexit.register(broker.kill)
        admin = AdminClient({"bootstrap.servers": BROKER, "log_level": 0})
        [
            made.result()
            for made in admin.create_topics([NewTopic(f"reports{history}", 4) for history in (0, 1)]).values()
        ]

    def read_topic(self, t0, last):
        from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

        # All in one fetch, as sinks/kafka/tests/rig.py explains.
        consumer = Consumer(
            {
                "bootstrap.servers": BROKER,
                "log_level": 0,
                "max.partition.fetch.bytes": 1 << 29,
                "fetch.max.bytes": 1 << 29,
                "group.id": "judge",
                "enable.auto.commit": False,
                "enable.partition.eof": True,
                "isolation.level": "read_committed",
            }
        )
        consumer.assign([TopicPartition(f"reports{self.history}", n, OFFSET_BEGINNING) for n in range(4)])
        rows, ended, vans = [], set(), self.world.vans()
        while len(ended) < 4 and (message := consumer.poll(30)) is not None:
            if message.error():
                ended.add(message.partition())
            elif message.partition() not in ended:
                report = json.loads(message.value())
                rows.append(
                    [
                        (v := vans[message.key().decode()]["v"]),
                        *Reader.row(v, report),
                        report["name"] == f"van{v}",
                    ]
                )
        consumer.close()
        if lacking := last - {(row[0], row[1]) for row in rows}:
            raise Refused(
                f"the topic lacks {sorted(lacking)}; the sink says {open(self.root + '/sink.log').read()[-300:]}"
            )
        self.record("topic", t0=t0, rows=rows)

    def close(self):
        for process in [*self.clients, *self.followers.values()]:
            process.kill()
        for lake in glob.glob(f"{self.root}/lake*") * 2:
            sp.run(["umount", "-lR", lake], stderr=sp.DEVNULL)

    def say(self, text):
        self.record("note", text=text)
        print(f"{now() - self.world.value['began']:6.1f} {text}", flush=True)

    def host(self, server):
        return re.search(r'peers = "([\d.]+):', open(self.g.config(server)).read())[1]

    def join(self, *servers):
        for server in servers:
            self.g.tune(server)
            self.g.edit(self.g.config(server), r"(?m)^id = ", f'dial_from = "{self.host(server)}"\nid = ')
        self.set_members(self.members | set(servers))

    def set_members(self, members):
        self.members = set(members)
        self.world.set(hosts=[self.host(server) for server in sorted(members)], dir=self.g.dir)

    def find_store(self):
        group = re.search(r"group-[0-9a-f]{16}", " ".join(os.listdir(self.g.data(min(self.members)))))[0]
        self.world.set(store=f"{self.store}/{group}", far_store=self.far_lake and f"{self.far_store}/{group}")

    def run(self, *args, timeout=40, e="command", through=None, **facts):
        t0, done = now(), (through or self.g).run(*args, timeout=timeout)
        self.record(
            e,
            t0=t0,
            args=list(map(str, args)),
            ok=done.returncode == 0,
            out=done.stdout[-1500:],
            err=done.stderr[-1500:],
            **facts,
        )
        if args[0] not in ("status", "enroll") or done.returncode:
            self.say(
                f"{' '.join(map(str, args))}: exit {done.returncode} after {now() - t0:.1f} s {done.stderr.strip().splitlines()[-1:] if done.returncode else ''}"[
                    :260
                ]
            )
        return done

    def insist(self, *args, timeout=40, way_on=None, **facts):
        """A command that must succeed, if not during the faults then after them, unless it names this way on."""
        while (done := self.run(*args, timeout=timeout * self.patience, **facts)).returncode:
            if way_on and way_on in done.stderr:
                break
            if self.calm_since and now() - self.calm_since > 150 * self.patience:
                raise judge.Stuck(
                    f"`{' '.join(map(str, args))}` still fails long after the last fault: {done.stderr[-400:]}"
                )
            time.sleep(1)
        return done

    calm_since = None
    has_retention = None  # Until the storm is drawn.

    def run_followers(self, restart=False):
        """The table's keeper, `feed --follow --cursors`, and the sink."""
        group = os.path.basename(self.world.value["store"])
        feed = f"{self.root}/feed{self.history}"
        commands = {
            "table": (
                ["table", self.lake, "--every", "1s", "--keep", "10s", "--group", group[6:]],
                os.devnull,
            ),
            "feed": (
                ["feed", "--follow", "--cursors", feed + ".cursors"] + ["--skip-lost"] * self.skips_lost,
                feed + ".jsonl",
            ),
        }
        if not self.lakes:
            del commands["table"]
        if self.far_lake:
            commands["far-table"] = ["table", self.far_lake, *commands["table"][0][2:]], os.devnull
        # Retention of seconds would overtake sinks that stop each other.
        has_twin = self.options.sink and not self.calm_since and self.has_retention is False
        for name in ["sink", "twin"][: self.options.sink + has_twin]:
            commands[name] = (  # While there are faults, two have the same lanes.
                ["sink", "kafka", "--brokers", BROKER, "--topic", f"reports{self.history}"]
                + ["--skip-lost"] * self.skips_lost,
                os.devnull,
            )
        with self.lock:
            for name, (args, out) in commands.items():
                if name in self.followers and restart:
                    self.followers[name].kill()
                    self.followers[name].wait()
                if name not in self.followers or self.followers[name].poll() is not None:
                    self.followers[name] = sp.Popen(
                        self.g.command(*args),
                        stdout=open(out, "a"),
                        stderr=open(f"{self.root}/{name}.log", "a"),
                    )

    def stop_followers(self):
        for name in list(self.followers):
            self.followers[name].kill()
            self.followers.pop(name).wait()

    history, has_recovered_unsafely = 0, False

    @property
    def skips_lost(self):
        return bool(self.history or self.has_recovered_unsafely)

    def enrol(self, dice, home=None):
        with self.enrolling:
            v, homes = (
                len(self.world.value["vans"]),
                ["s1", "s1", "s1", "s2"] + ["f1", "f1"] * bool(self.far_lake),
            )
            home = home or dice.choice(homes)
            t0, done = (
                now(),
                self.insist("enroll", f"van{v}", "--home", home, way_on="run `wrenfield register`"),
            )
            if "register" in done.stdout + done.stderr:
                self.insist("register", f"{self.g.dir}/authority/vehicles.csv")
            van = {
                "v": v,
                "name": f"van{v}",
                "session": re.search(r"\b[0-9a-f]{16}\b", done.stdout)[0],
                "key": 0,
                "far": home in FAR_SITES,
                "credentials": self.credentials(v),
            }
            self.record("enrolled", t0=t0, v=v, name=van["name"], session=van["session"])
            self.world.set(vans=self.world.value["vans"] + [van])

    enrolling = threading.RLock()  # the authority's folder has one user at a time

    def credentials(self, v):
        return json.load(open(f"{self.g.dir}/vehicles/van{v}/credentials.json"))

    def replace(self, v):
        with self.enrolling:
            vans = list(self.world.value["vans"])
            t0 = now()
            self.insist("enroll", f"van{v}", "--replace", "--yes")
            vans[v] = {**vans[v], "key": vans[v]["key"] + 1, "credentials": self.credentials(v)}
            self.record("replaced", t0=t0, v=v, key=vans[v]["key"])
            self.world.set(vans=vans)
        self.revoked.discard(v)

    def erase(self, dice, purge):
        van = dice.choice(
            [van for van in self.world.value["vans"] if van["v"] % 3]
        )  # a third are never erased
        self.world.set(target=van["v"])
        admin, t0 = Reader(self.world, self.record, dice, "admin"), now()
        if not purge and dice.random() < 0.5:  # some of its reports, over HTTPS
            below = dice.randint(0, admin.summary(van))
            self.record("erasing", v=van["v"], below=below)
            persist(lambda: admin.command(f"sessions/{van['session']}/erase", {"below": below}), 20)
            return self.record("erased", t0=t0, v=van["v"], below=below)
        samples = (
            [report for ask in ({"last": 25}, {"limit": 25}) for report in admin.query(van, **ask)["reports"]]
            if purge
            else []
        )
        if purge and (removed := self.removed()):  # Or no later purge would succeed, and so none be judged.
            self.g.run("declare-wiped", *removed, timeout=20)
        if purge:  # Likewise after an upgrade.
            self.g.run("declare-wiped", "--earlier-stores", "--earlier-disks", timeout=20)
        seen = bool(samples) and bool(self.search(van, samples, 0))
        t0 = now()
        self.record("erasing", v=van["v"], below=None, id=t0)
        done = self.run("erase", van["name"], "--yes", *["--now"] * purge, timeout=45)
        self.record("erase_ended", v=van["v"], id=t0)
        if re.search(r"erased \d|no reports", done.stdout):
            self.record("erased", t0=t0, v=van["v"], below=None)
        if samples and done.returncode == 0:
            below = max(report["seq"] for report in samples) + 1
            self.record(
                "purged",
                t0=t0,
                v=van["v"],
                below=below,
                t1=now(),
                seen_before=seen,
                out=done.stdout + done.stderr,
                found=self.search(van, samples, below),
                holders=self.holders(van),
                removed=self.removed(),
            )
        elif purge and done.returncode:
            self.purges.append(van)

    def holders(self, van):
        """Servers that hold every shard of the vehicle's prefix. Any other may keep erased reports in its log for ten minutes."""
        voters = voters_of_its_prefix(van, self.g.status().get("shards", []))
        return sorted(set.intersection(*voters)) if voters else []

    def vans_stopped_by(self, lost):
        """Those whose shard surely has three voters among these servers."""
        shards = self.g.status()["shards"]
        is_stopped = lambda van: all(len(it & set(lost)) >= 3 for it in voters_of_its_prefix(van, shards))
        return [van["v"] for van in self.world.value["vans"] if is_stopped(van)]

    def removed(self):
        """Servers that we have asked to remove, and that `status` no longer lists. One that is draining is still listed."""
        leaving = self.told_to_leave.copy()
        listed = {server["id"] for server in self.g.status().get("servers", [])} if leaving else set()
        return sorted(leaving - listed) if listed else []  # A `status` that fails shows no removal.

    def search(self, van, samples, below):
        needles, found = [base64.b64decode(report["payload"])[12:28] for report in samples], []
        if os.environ.get(ALIKE) and repeats_itself(van["v"]):
            needles = []  # Its later reports have the same bytes.
        for server, folder in [(0, self.world.value["far_store" if van["far"] else "store"])] + [
            (server, self.g.data(server)) for server in sorted(self.members)
        ]:
            for path in glob.glob(f"{folder}/**", recursive=True):
                try:
                    data = open(path, "rb").read().rstrip(b"\0")
                    hit = any(needle in data for needle in needles)
                    if (
                        not hit
                        and path.endswith(".parquet")
                        and "/vehicles/" not in path
                        and "_delta_log" not in path
                    ):
                        part = parquet.read_table(path, columns=["session", "seq"]).to_pydict()
                        hit = any(
                            s == int(van["session"], 16) and seq < below
                            for s, seq in zip(part["session"], part["seq"], strict=True)
                        )
                except Exception:  # a folder, or a file that has gone
                    continue
                found += [[server, os.path.relpath(path, folder)]] * hit
        return found

    def tend_vehicles(self, dice):
        kind, v = (
            dice.choice(
                [
                    "erase",
                    "erase",
                    "revoke",
                    "replace",
                    "replace",
                    "enrol",
                    "rekey",
                    "rekey",
                    "fresh",
                    "compact",
                    "redundancy",
                    "pause",
                ]
            ),
            dice.randrange(len(self.world.value["vans"])),
        )
        if kind == "erase" or self.keys_are_left_alone and kind in ("revoke", "replace", "enrol"):
            self.erase(dice, False)
        elif kind == "revoke" and v not in self.revoked:
            t0 = now()
            self.revoked.add(v)
            self.insist("revoke", f"van{v}")
            self.record("revoked", t0=t0, v=v)
        elif kind == "replace":
            self.replace(dice.choice(sorted(self.revoked)) if self.revoked and dice.random() < 0.7 else v)
        elif kind == "enrol":
            self.enrol(dice)
        elif kind == "rekey":
            self.run("rekey", e="rekey")
        elif kind == "fresh" and dice.random() < 0.4:
            with self.enrolling:
                self.insist("rekey", "--fresh", e="rekey")
        elif kind == "pause" and dice.random() < 0.5:
            with self.archiving:
                self.run("archive", "pause")
                time.sleep(dice.uniform(0, 5))
                self.set_archive()
        elif kind == "compact":
            self.run("compact", timeout=5)
        elif kind == "redundancy" and dice.random() < 0.4:
            self.run("redundancy", dice.choice(["coded", "coded", "five-copies"]), timeout=10)
            if "light" in self.options.also:
                time.sleep(dice.uniform(0, 4))
                self.run("redundancy", "light", timeout=10)

    def tend_servers(self, dice):
        kind = dice.choice(
            ["split", "split", "add", "drain", "remove", "remove", "rest", "rest"]
            if not self.servers_are_left_alone
            else ["split"]
        )
        self.moves += kind in ("add", "drain", "remove")
        self.change_servers(dice, kind)
        self.moves += kind in ("add", "drain", "remove")

    def change_servers(self, dice, kind):
        g, status = self.g, self.g.status()
        count = len(self.members) - 6 * bool(self.far_lake)
        if kind == "split" and self.splits < 7 + 3 * self.history:
            if shards := [
                shard["id"]["shard"]
                for shard in status.get("shards", [])
                if shard["role"] == "open" and shard["sessions"] > 1
            ]:
                self.splits += self.run("split", dice.choice(shards)).returncode == 0
        elif kind == "add" and count < 8 or kind == "remove" and count < 7:
            with self.enrolling:
                self.next_host += 1
                site, before = (
                    f"n{self.next_host}"
                    if dice.random() < 0.25 and not self.keys_are_left_alone
                    else dice.choice(["s1", "s2", "s3"]),
                    set(os.listdir(f"{g.dir}/servers")),
                )
                done = self.run(
                    "add",
                    "--site",
                    site,
                    *["--location", "2.5,1.0"] * (site[0] == "n"),
                    "--listen",
                    ",".join(g.addresses(self.next_host)),
                )
                for server in map(int, set(os.listdir(f"{g.dir}/servers")) - before):
                    with self.lock:
                        self.join(server)
                        g.start(server)
                    if done.returncode or site[0] == "n":
                        self.insist("add", "--resume", server)
                    for _ in range(2 * (site[0] == "n")):
                        self.enrol(dice, site)
        elif kind == "drain" and len(self.members) > 5:
            server = dice.choice(sorted(self.members))
            self.run("drain", server, timeout=dice.choice([2, 20]))
            self.insist("drain", server, "--cancel")
        elif kind == "remove" and self.may_remove:
            server = dice.choice(sorted(self.members))
            regions = {other["id"]: other["region"] for other in status.get("servers", [])}
            sites = Counter(
                other["site"]
                for other in status.get("servers", [])
                if other["id"] in self.members - {server}
                and other["region"] == regions.get(server, "unknown")
            )
            with self.lock:
                if self.lost >= 2 or sum(min(2, count) for count in sites.values()) < 5:
                    return
                self.lost, self.losses, self.removing = (
                    self.lost + 1,
                    self.losses + 1,
                    1,
                )  # in case it is down, and so cannot be drained
            self.told_to_leave.add(server)
            self.insist("remove", server)
            while server in self.members:
                with self.lock:
                    if server not in self.busy:
                        self.set_members(self.members - {server})
                        g.kill(server)
                        shutil.rmtree(g.data(server), ignore_errors=True)
                time.sleep(0.1)
            self.removing = 0

    def storm(self, seconds, retention=False, beside=()):
        """Then it waits for every fault and every command to end."""
        ends, seed, self.calm_since, self.lull = now() + seconds, self.dice.random(), None, False

        def wait_out_a_calm():
            """Light voters rest only once nothing has happened for 2 s. So 10 s in 20 begin nothing, and then all does."""
            if "light" in self.options.also and (phase := (now() - ends + seconds) % 20) > 10:
                time.sleep(20 - phase)

        def repeat(work, rest, n):
            dice = random.Random(f"{seed} {n}")
            while time.sleep(dice.uniform(0, rest)) or wait_out_a_calm() or now() < ends:
                try:
                    work(dice)
                except Refused:
                    pass
                except judge.Stuck as stuck:
                    return self.record("stuck", text=str(stuck), status=self.g.run("status").stdout)

        def once(work):
            time.sleep(random.Random(f"{seed} {work.__name__}").uniform(0.2, 0.7) * seconds)
            try:
                work(self)
            except judge.Stuck as stuck:
                self.record("stuck", text=str(stuck), status=self.g.run("status").stdout)

        def renew_budget(dice):
            self.run_followers()
            losses, removing = self.losses, self.removing
            self.lull = self.lost >= 2 and dice.random() < 0.5
            healthy = self.becomes_healthy()
            with self.lock:
                self.lost, self.lull = (
                    0 if healthy and not removing and losses == self.losses else self.lost,
                    False,
                )

        def retain():
            time.sleep(seconds * 0.5)
            self.record("retaining", age=int(seconds * 0.35))
            self.run("retain", f"{int(seconds * 0.35)}s", "--yes")
            time.sleep(seconds * 0.3)
            self.insist("retain", "forever")
            self.record("retained")

        rest = 2 if set(self.options.also) & set(KINDS) else 7
        hurting = [
            spawn(self.record, repeat, lambda dice: self.lull or self.any_fault(dice), rest, n)
            for n in range(2)
        ]
        jobs = [
            (self.tend_vehicles, 4),
            (self.tend_servers, 10),
            (lambda dice: self.erase(dice, True), 10),
            (renew_budget, 2),
            (self.revoke_a_sender, 20),
            (self.look_at_status, 1),
            *guests.jobs(self),
        ]
        working = [spawn(self.record, repeat, work, rest, n + 2) for n, (work, rest) in enumerate(jobs)] + [
            spawn(self.record, retain) for _ in range(retention)
        ]
        working += [spawn(self.record, once, work) for work in beside]
        for thread in hurting:
            thread.join()
        self.calm_since = now()
        self.say("the faults have ended")
        with self.lock:
            if twin := self.followers.pop("twin", None):
                twin.kill()
        for thread in working:
            while thread.join(1) or thread.is_alive():
                self.run_followers()

    def must(self, what, work, seconds=45):
        seconds *= self.patience
        try:
            return persist(lambda: self.run_followers() or work(), seconds)
        except Refused as refused:
            self.record(
                "stuck",
                text=f"{what}, {seconds} s after the faults ended: {refused.status} {refused.refusal}"[:700],
                status=self.g.run("status").stdout,
            )

    def heal(self):
        self.run_followers()
        for server in self.g.status().get("servers", []):
            if server[
                "draining"
            ]:  # the request of a `drain` that was interrupted may arrive after its cancellation
                self.insist("drain", server["id"], "--cancel")
        seconds = 150 * self.patience
        if (
            done := self.run("status", "--wait", "--timeout", f"{seconds}s", timeout=seconds + 20)
        ).returncode:
            raise judge.Stuck(f"the group is not healthy {seconds} s after the faults ended:\n" + done.stdout)
        self.lost = 0

    def quieten(self):
        self.world.set(loaded=False)
        time.sleep(1)

        def drained():
            paths = glob.glob(f"{self.root}/*.holding")
            assert len(paths) == 1 + ("copies" in self.options.also), paths
            if holding := {v for path in paths for v in json.load(open(path))} - self.revoked:
                raise Refused(f"vehicles {sorted(holding)}")

        self.must("reports are not acknowledged", drained)

    def settle(self):
        """With no more faults, everything must work."""
        self.heal()
        while self.purges:
            van = self.purges.pop()
            admin = Reader(self.world, self.record, self.dice, "admin")
            self.must(
                f"a purge of {van['name']} is not done",
                partial(admin.command, f"sessions/{van['session']}/purge", {}),
                120,
            )
        self.quieten()
        self.empty_the_mailboxes()
        restored = self.history and judge.Judge(judge.load(f"{self.root}/record"))
        reader, t0, last = Reader(self.world, self.record, self.dice), now(), set()
        for van in self.world.value["vans"]:
            self.must("a summary fails", partial(reader.summary, van))
            kept, base = (restored.survives[van["v"]], restored.base.get(van["v"], 0)) if restored else (0, 0)
            for ask in [{"until": kept}] * (
                kept > 0 and kept > restored.skip(1, van["v"], 0, now(), expiry=True)
            ) + [{"from": base}]:
                lines = (
                    self.must(
                        f"a query {ask} of {van['name']} fails", partial(reader.query, van, True, **ask), 20
                    )
                    or []
                )
                last |= {(van["v"], line["seq"]) for line in lines if "seq" in line}
        self.must("the list fails", reader.listing)
        self.must("export fails", lambda: reader.export(*["--skip-lost"] * self.skips_lost, whole=True))
        self.must("the feed fails", Feed(reader).catch_up)
        if self.lakes:
            self.must("reports are not in the table", lambda: reader.table(if_has=last), 3 * self.after + 60)
        time.sleep(min(self.after, 8) + 2 * self.patience**2)
        if self.lakes:
            self.must("the table cannot be read", lambda: reader.table(whole=t0))
        if self.options.sink:
            self.must("the newest reports are not in Kafka", lambda: self.read_topic(t0, last), 90)
        rows, vans = [], self.world.vans()
        for line in open(f"{self.root}/feed{self.history}.jsonl"):
            if (
                line.count("{") == 1
                and line.endswith("}\n")
                or (line := line[line.rfind("{") :]).endswith("}\n")
            ):  # a kill may leave half a line
                report = json.loads(line)
                rows.append(
                    [(v := vans[report["session"]]["v"]), *Reader.row(v, report), report["name"] == f"van{v}"]
                )
        self.record("feed_file", t0=t0, rows=rows, log=open(f"{self.root}/feed.log").read()[-3000:])
        if self.far_lake:
            self.check_the_border()
        self.world.set(loaded=True)

    keys_are_left_alone = servers_are_left_alone = False
    may_remove = True
