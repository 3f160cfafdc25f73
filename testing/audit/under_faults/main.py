"""Records what clients send and get while servers fail under load, and judges it. See ../README.md."""

import argparse
import glob
import multiprocessing
import os
import re
import shutil
import subprocess as sp
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[1:1] = [str(HERE.parents[1] / "reproductions/lib"), str(HERE.parents[2] / "examples/python")]

import counters
import episodes
import firmware
import guests
import light
import upgrade
import wan
from forgeries import examine
from group import BINARY, verdict
from judge import Stuck
from limited import limited_readers
from previous_release import PREVIOUS, previous
from readers import readers
from restores import lose_and_restore
from rough import KINDS
from senders import senders
from stage import Stage
from vehicles import fleet
from world import ALIKE


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("seconds", type=int, nargs="?", default=120)
    parser.add_argument("--restore", choices=["none", "archive", "disks"], default="none")
    # Each adds a fault or a workload that ../README.md describes. They are off by default, since most lengthen a run
    # and some exclude others. Turn one on after a change to what it tests.
    # `booted` does nothing without `--restore disks`, which doubles the run. The storms of restores have that fault too.
    # `alike` is off since only unique payloads show which report was lost or moved. The storms have `--alike` too.
    # `copies` is off since it needs the previous release's source. See journal/promises-with-copies-and-quick-failover.md.
    # `xdp` is off since that setting is, as are those of `settings`. See journal/the-check-of-0.4.0.md.
    # `light` is off since that setting is. See journal/promises-with-light-voters-and-a-relay.md.
    parser.add_argument(
        "--also",
        nargs="+",
        choices=[
            "move",
            "stale",
            "wake",
            "maintenance",
            "unsafe",
            "harry",
            "booted",
            "region",
            "local",
            "alike",
            "copies",
            "light",
            "counts",
            "settings",
            "xdp",
            "junk",
            "access",
            "tails",
            *KINDS,
        ],
        default=[],
    )
    parser.add_argument(
        "--patience", type=int, default=1, help="wait this many times as long for the group to recover"
    )
    # It checks the sink's promises too. The gain was not measured. Off by default, since the sink
    # is built apart. Turn it on after a change to the sink or the feed. See
    # journal/the-kafka-sink.md.
    parser.add_argument(
        "--sink",
        action="store_true",
        help="run and kill the Kafka sink too. It needs wrenfield-kafka on the PATH, and sinks/kafka/tests/requirements.txt",
    )
    # It holds a rolling upgrade to the same promises. The gain was not measured. Off by default, since it
    # needs the previous release. Turn it on after a change to what servers send or store. See
    # journal/rolling-upgrades.md.
    parser.add_argument(
        "--upgrade",
        nargs="?",
        const=PREVIOUS,
        metavar="RELEASE",
        help="begin on that release, or else the previous one, and upgrade amid the faults",
    )
    parser.add_argument("--keep", metavar="DIR", help="copy the record and the logs here")
    parser.add_argument("--judge", metavar="DIR", help="only judge a record that was kept")
    options = parser.parse_args()
    if options.judge:
        verdict(*examine(options.judge))
    options.first_binary = previous(release=options.upgrade) if options.upgrade else BINARY
    fleets = firmware.fleets() if "copies" in options.also else [(fleet,)]
    if not os.environ.get("IN_NAMESPACES"):
        os.execvpe(
            "unshare",
            [
                *"unshare --net --mount --pid --mount-proc --kill-child".split(),
                sys.executable,
                "-B",
                *sys.argv,
            ],
            {
                **os.environ,
                # The operator's list would make up for any ending that a backup or a disk fails to carry.
                "WRENFIELD_ENDINGS": "/dev/null",
                "IN_NAMESPACES": "1",
                "AWS_ACCESS_KEY_ID": "test",
                "AWS_SECRET_ACCESS_KEY": "test",
            },
        )
    sp.run(["ip", "link", "set", "lo", "up"], check=True)
    if "xdp" in options.also:
        wan.lay_out()
    stage = Stage(options)
    if "alike" in options.also:
        os.environ[ALIKE] = "1"
        stage.record("alike")
    for work, *args in [
        *fleets,
        (senders,),
        (limited_readers,),
        (readers, ["query"] * 5 + ["list", "follow"]),
        (readers, ["again", "export", "table"]),
    ]:
        stage.clients.append(
            multiprocessing.get_context("spawn").Process(
                target=work, args=(stage.root, options.seed, *args), daemon=True
            )
        )
        stage.clients[-1].start()
    try:
        # Retention of seconds would overtake the readers of a busy machine.
        stage.has_retention = (
            stage.dice.random() < 0.7
            and options.patience == 1
            and not {"clocks", "access"} & set(options.also)
        )
        counters.watch(stage)
        if options.upgrade:
            upgrade.roll(stage)
        else:
            light.turn_on(stage)
        stage.storm(
            options.seconds,
            retention=stage.has_retention,
            beside=[episodes.move_the_store] * ("move" in options.also)
            + [upgrade.finalise] * bool(options.upgrade),
        )
        if options.upgrade:  # This one is on the new formats throughout.
            stage.storm(options.seconds / 2)
        for name, episode in (
            ("stale", episodes.use_a_stale_folder),
            ("wake", episodes.wake_a_replaced_server),
            ("maintenance", episodes.cut_power_amid_maintenance),
            ("unsafe", episodes.lose_three_servers),
        ):
            if name in options.also:
                stage.heal()
                episode(stage)
        stage.settle()
        if options.restore != "none":
            lose_and_restore(stage, options.restore)
            light.turn_on(stage)
            stage.storm(options.seconds / 3)
            stage.settle()
    except Stuck as stuck:
        stage.record("stuck", text=str(stuck), status=stage.g.run("status").stdout)
    if not all(client.is_alive() for client in stage.clients):
        stage.record("own_error", text="a client's process died")
    for client in stage.clients:
        client.kill()
    stage.stop_followers()
    counters.record(stage)
    stage.record("last_status", status=stage.g.status())
    stage.kill(*list(stage.g.servers))
    guests.read_the_audit_logs(stage)
    for path in glob.glob(f"{stage.root}/*.log"):
        for line in re.findall(r".*panicked at.*\n.*", open(path, errors="replace").read()):
            # The log's engine panics at the errors that we make, and a server catches that. Its exit would be noted.
            errors = "os error (5|24|28|30)|Checksum expected" if "disks" in options.also else "os error 5"
            if not ("raft-engine" in line and re.search(errors, line)):
                stage.record("exited", server=os.path.basename(path), code="panic", log=line)
        stage.record("log", name=os.path.basename(path), text=Path(path).read_bytes().decode("latin-1"))
        shutil.copy(path, f"{stage.root}/record")
    if options.keep:
        shutil.copytree(f"{stage.root}/record", options.keep, dirs_exist_ok=True)
        sp.run(
            f"cd {stage.root} && find store* data* -type f -printf '%p %s %TT\\n'",
            shell=True,
            stdout=open(f"{options.keep}/files.txt", "w"),
        )
    verdict(*examine(options.keep or f"{stage.root}/record"))


if __name__ == "__main__":
    main()
