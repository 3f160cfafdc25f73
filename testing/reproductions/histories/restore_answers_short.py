"""After `restore` from the archive, a read that needs a report that was not archived must be refused, "and
never answered short". `counted` reports before the last backup, and is the control. `later` reports after
it. And the ack of the one report of `unheard` is dropped on the way, so that the vehicle still holds it:
the new group must not tell it to erase a report that nobody has."""

import select
import socket
import subprocess as sp
import time

from group import is_refused, verdict
from restore_rig import Fleet, Restored, wait_for


def send_without_acks(name, line):
    relay, server = socket.socket(type=socket.SOCK_DGRAM), (f"{old.net}.1", 27100)
    relay.bind((f"{old.net}.200", 27100))
    sender = sp.Popen(
        old.command("send", name, "--to", f"{old.net}.200:27100", "--patience", 2),
        stdin=sp.PIPE,
        stderr=sp.DEVNULL,
    )
    sender.stdin.write(line + b"\n"), sender.stdin.close()
    while sender.poll() is None:
        if select.select([relay], [], [], 0.1)[0]:
            data, source = relay.recvfrom(2000)
            if source != server:
                vehicle = source
                relay.sendto(data, server)
            elif len(data) > 100:  # A welcome.
                relay.sendto(data, vehicle)
    assert sender.returncode and old.query(name)[0][-1] == line.decode()


old = Fleet([1] * 5).found().with_archive()
for name, home in (("counted", "s1"), ("later", "s2"), ("unheard", "s3")):
    old.enroll(name, home)
    assert old.report(name, ["archived"])
old.await_archived()
old.with_archive("1day")
assert old.report("counted", ["acknowledged"])
send_without_acks("unheard", b"never-acknowledged")
seen = old.backups()
old.with_archive("2days")  # Any change of settings calls for a backup. The next is an hour away.
wait_for("backups", lambda: all(names - seen[shard] for shard, names in old.backups().items()))
time.sleep(2)
since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
assert old.report("later", ["acknowledged"]) and old.query("later", "--since", since)[0] == ["acknowledged"]

old.lose_every_disk()
new = Restored(old).found()
print("counted:", new.query("counted"))
reads = {
    "query": ["query", "later", "--since", since],
    "feed": ["feed", "--since", since],
    "export": ["export", f"{new.root}/out", "--since", since],
}
short = [name for name, command in reads.items() if not is_refused(new.run(*command), "abandoned")]
delivered = new.report("unheard", [], old)
is_readable = "bmV2ZXItYWNrbm93bGVkZ2Vk" in new.run("feed", "--skip-lost").stdout
verdict(
    short or delivered and not is_readable,
    f"these read the span of a lost report, and succeeded with nothing: {short}; the report that the vehicle still held was "
    f"acknowledged by the new group: {delivered}, and can be read: {is_readable}",
)
