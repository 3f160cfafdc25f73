"""A tracker with no date has an urgent report saved ahead of its backlog, is off for 75 s, and then sends the backlog.
`vehicles --newest` must give the urgent one, though another vehicle has had it flushed long before."""

import ctypes as C
import time

from group import Group, need, noise, verdict
from stores_rig import until
from tracker import SIZE, U64, L, P, Tracker

L.wrenfield_push_at.argtypes = L.wrenfield_push_urgent.argtypes = [P, U64, C.c_char_p, SIZE]
g = Group([1] * 5, flush_bytes=65536).found()
for name in "van", "other":
    g.must("enroll", name, "--home", "s1")
van, second_chip = (Tracker(f"{g.dir}/vehicles/van/credentials.json", g.addresses(1)[0]) for _ in range(2))


def boot():
    van.skew_ms = -int(time.monotonic() * 1000)
    need(van.boot() == L.wrenfield_init_urgent(van.vehicle, C.byref(second_chip.platform)) == 0, "a boot")


boot()
for line in noise(10, 500):
    need(L.wrenfield_push_at(van.vehicle, van.now(), line.encode(), len(line)) == 0, "a push")
time.sleep(2)
need(L.wrenfield_push_urgent(van.vehicle, van.now(), b"!crash", 6) == 0, "the urgent push")
van.pending = lambda: Tracker.pending(van) > 10
need(van.drain(120), "the urgent report")
del van.pending

wakes_at = time.time() + 75
while time.time() < wakes_at:
    g.send("other", noise(100), 1)
    time.sleep(2)
boot()
need(van.drain(120), "the backlog")
need(g.must("query", "van").split()[0] == "!crash", "it overtook the backlog")
shown = lambda: next(it for it in g.must("vehicles", "--newest").splitlines() if it.startswith("van"))
verdict(not until(lambda: "!crash" in shown(), 20), f"--newest gives {shown()[:120]}")
