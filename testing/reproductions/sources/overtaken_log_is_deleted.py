"""A server is down while its shard flushes, and catches up from a checkpoint. It sets its old log aside, and must delete
that once it has its piece of those reports."""

import ctypes
import glob
import os

from group import need, noise, verdict
from restore_rig import wait_for
from sources_rig import Group

IN_MOVED_TO = 0x80

group = Group([1] * 5, flush_bytes=16384).found()
group.enroll("van")
need(group.report("van", noise(20)), "no ack")
group.must("compact")
need(group.report("van", noise(3)), "no ack")
group.must("status", "--wait")
group.kill(5)
checkpoint_of = lambda server: open(f"{group.data(server)}/shards/0/checkpoint", "rb").read()
before = {it: checkpoint_of(it) for it in group.servers}
need(group.report("van", noise(40)), "no ack")
wait_for("later checkpoints", lambda: all(checkpoint_of(it) != before[it] for it in before))
# The others then have no entries left in memory to send it.
group.stop()
folder, libc = f"{group.data(5)}/shards/0", ctypes.CDLL(None)
libc.inotify_add_watch(watch := libc.inotify_init1(os.O_NONBLOCK), folder.encode(), IN_MOVED_TO)
events = os.fdopen(watch, "rb", buffering=0)
group.start(1, 2, 3, 4, 5)
wait_for("the log to be set aside", lambda: b".overtaken" in (events.read(1 << 16) or b""))
group.await_health()
wait_for("it to be deleted", lambda: not glob.glob(f"{folder}/*.overtaken"))
verdict(len(group.query("van")[0]) != 63, "the overtaken log was set aside, and then deleted")
