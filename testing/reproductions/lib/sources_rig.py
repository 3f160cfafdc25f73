"""What the scripts about restores from flawed sources share."""

import glob
import os
import shutil
import socket
import subprocess as sp
import sys
import time

from restore_rig import Fleet, wait_for

CONTROL = "--control" in sys.argv


def say(group, *args, **options):
    """Runs a command, and prints what it said."""
    done = group.run(*args, **options)
    print("$", *args, "->", done.returncode, "\n" + (done.stdout + done.stderr).strip()[-1500:], flush=True)
    return done


def unmount(folder):
    """Leaves an empty mount point."""
    os.rename(folder, f"{folder}.away")
    os.makedirs(folder, exist_ok=True)


def mount(folder):
    """Whatever was written to the mount point is hidden."""
    for _ in range(1000):
        try:
            os.rename(folder, f"{folder}.hidden-{time.monotonic_ns()}")
            return os.rename(f"{folder}.away", folder)
        except OSError:
            continue
    sys.exit("set-up failed: cannot put the store back")


def destroy(group, *servers):
    group.power_off(*servers)
    for server in servers:
        shutil.rmtree(group.data(server))


def begin_unsafe_recovery(group, lost):
    """Returns the command, and the file with its output, once it says that it is waiting for repair."""
    log = f"{group.root}/unsafe-recover.log"
    is_begun = lambda: "waiting for repair" in open(log).read()
    for _ in range(10):
        command = sp.Popen(
            group.command("unsafe-recover", *lost, "--yes"), stdout=open(log, "w"), stderr=sp.STDOUT
        )
        group.commands.append(command)
        wait_for("the unsafe recovery", lambda command=command: is_begun() or command.poll() is not None)
        if is_begun():
            return command, log
        time.sleep(2)
    sys.exit(f"set-up failed: unsafe-recover: {open(log).read()}")


def tracker(group, name):
    """A copy of the vehicle's present credentials, with an empty outbox."""
    folder = f"{group.root}/tracker-{time.monotonic_ns()}"
    os.mkdir(folder)
    return shutil.copy(glob.glob(f"{group.dir}/vehicles/{name}/*.json")[0], folder)


def is_acknowledged(group, credentials, line="hello", patience=10):
    to = group.addresses(min(group.servers))[0]
    done = group.run(
        "send", "--credentials", credentials, "--to", to, "--patience", patience, input=f"{line}\n"
    )
    print("send ->", done.returncode, done.stderr.strip()[-200:], flush=True)
    return done.returncode == 0


def send_and_miss_the_acks(group, name, lines):
    """The van sends long reports, each in a packet of its own. This yields as each is saved, and holds the rest back."""
    host, port = group.addresses(1)[0].split(":")
    server, link = (host, int(port)), socket.socket(type=socket.SOCK_DGRAM)
    link.bind((host, 0))
    link.settimeout(90)
    arguments = group.command("send", name, "--to", "%s:%d" % link.getsockname(), "--patience", 600)
    group.commands.append(command := sp.Popen(arguments, stdin=sp.PIPE, text=True))
    print(*lines, sep="\n", file=command.stdin, flush=True)
    van, packets = None, []
    while len(packets) < len(lines):
        datagram, sender = link.recvfrom(2048)
        if sender == server:
            link.sendto(datagram, van)
        elif len(datagram) > 500:
            packets.append(datagram)
        else:
            van = sender
            link.sendto(datagram, server)
    command.kill()
    command.wait()
    for line, packet in zip(lines, packets, strict=True):
        is_saved = lambda line=line, packet=packet: (
            link.sendto(packet, server) and line in group.query(name)[0]
        )
        wait_for("the report to be saved", is_saved)
        yield


class Group(Fleet):
    """It also ends the commands that were left running."""

    def __init__(self, *args, **options):
        self.commands = []
        super().__init__(*args, **options)

    def close(self):
        for command in self.commands:
            command.kill()
        super().close()
