"""Keys that have been ended as the guide says still get connections, out of the share of the name that
they once had. 1. A copy of server 1's files is stolen. The operator runs `credential issue server 1`,
restarts it, and runs `rekey --fresh`. The thief opens 16 connections. 2. The admin's key is stolen, and
replaced with `--replace`. The thief opens 512 connections to each server. Does `wrenfield health` still
pass, and can the admin still give a command? Control: both are tried before the thief connects."""

import resource
import shutil
import time

from group import Group, verdict
from https import call, connect

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
group = Group([1] * 5).found()
group.must("enroll", "van")
server_copy = shutil.copytree(f"{group.dir}/servers/1", f"{group.root}/stolen-server")
admin_copy = shutil.copytree(f"{group.dir}/admin", f"{group.root}/stolen-admin")
group.must("credential", "issue", "server", 1, "--yes")
group.kill(1)
group.start(1)
group.await_health()
group.must("rekey", "--fresh")
group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
group.await_health()
assert call(group, 2, admin_copy, "GET", "/v1/directory")[0] in (0, 403) and call(
    group, 2, server_copy, "GET", "/v1/status"
)[0] in (0, 403)


def hold(server, folder, count):
    """Each begins a call that any certificate may make, and never sends its body. Nothing times that out."""
    links = []
    for _ in range(count):
        try:
            links.append(connect(group, server, folder))
            links[-1].connect()
            links[-1].sock.sendall(
                b"POST /v1/credentials HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n"
            )
        except OSError:
            pass
    return links


def attempt(label):
    done = [
        group.run("health", "--config", group.config(1), timeout=20),
        group.run("revoke", "van", timeout=25),
    ]
    print(
        label,
        *[
            f"{name} exited {it.returncode} {it.stderr.strip()[-150:]}"
            for name, it in zip(["health", "revoke"], done)
        ],
        sep="\n    ",
    )
    return [it.returncode for it in done]


assert attempt("before") == [0, 0]
held = [hold(1, server_copy, 16)] + [hold(server, admin_copy, 512) for server in range(1, 6)]
time.sleep(70)  # Longer than an idle connection is kept.
health, revoke = attempt("70 s after the ended keys connected")
verdict(
    health or revoke,
    f"with ended keys holding connections, `health` exited {health} and the admin's `revoke` exited {revoke}",
)
