"""A root has begun all its series before it retired its predecessor. `root retire` is a fresh rekey, and `root roll` needs
the retirement, but there must be a way on, and it must end the old root's certificates. The folder's count is moved on,
to save making 253 rekeys."""

from group import Group, is_refused, need, verdict
from https import call
from steps import say

g = Group([1] * 5).found()
g.must("credential", "issue", "reader", "old", "--out", old_reader := f"{g.root}/reader")
g.must("root", "roll", f"{g.dir}/successor/root-1.key")
g.edit(f"{g.dir}/authority/last-series.json", r'"series": \d+', '"series": 510')
g.must("rekey", "--fresh")
need(is_refused(g.run("rekey", "--fresh"), "no more series"), "it has a series left")
g.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{g.dir}/admin")
for server in range(1, 6):
    g.must("credential", "issue", "server", server, "--yes")
    g.kill(server)
    g.start(server)
    g.await_health()
need(call(g, 1, old_reader, "GET", "/v1/health")[0] == 200, "the old root's reader has ended already")
steps = ("root", "retire"), ("root", "roll", f"{g.dir}/successor/root-2.key"), ("rekey", "--fresh")
refused = [" ".join(it[:2]) for it in steps if say(g, *it, "--yes").returncode]
status = call(g, 1, old_reader, "GET", "/v1/health")[0]
verdict(refused or status != 403, f"these are refused: {refused}; the old root's reader gets {status}")
