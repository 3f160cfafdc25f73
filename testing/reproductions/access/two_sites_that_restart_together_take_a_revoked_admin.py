"""Two neighbouring sites (servers 1, 2 and 3) are down while an admin is revoked, and start together. The other
sites are 60 ms away, and every link is sound. The revoked key must neither change nor read anything there."""

import threading
import time

import https
from group import Group, need, verdict
from rig import behind_proxies

group, wrongs = behind_proxies(Group([2, 1, 1, 1, 1])), []
group.delay = lambda a, b: 0.06 if (a <= 3) != (b <= 3) else 0.001
group.found()
down = 1, 2, 3


def own(path):
    return https.call(group, 4, "admin", "GET", f"/v1/{path}")[1]


def keep_trying(call, statuses):
    deadline = time.monotonic() + 60
    while not statuses & {200, 403} and time.monotonic() < deadline:
        statuses.add(https.call(group, 1, *call)[0])
        time.sleep(0.005)


for n in range(3):
    key = f"credentials/eve{n}.admin"
    group.must("credential", "issue", "admin", f"eve{n}"), group.must("enroll", f"van{n}", "--home", "s4")
    need(group.send(f"van{n}", ["one", "two", "three"], via=4), "no ack")
    van = own(f"vehicles/van{n}")["session"]
    calls = {
        "revoke": (key, "POST", f"/v1/sessions/{van}/revoke?unregistered=true", None),
        "read": (key, "GET", f"/v1/sessions/{van}/reports", ...),
    }
    group.kill(*down)
    group.must("credential", "revoke", f"eve{n}")
    need(all(https.call(group, via, *calls["read"])[0] == 403 for via in (4, 5, 6)), "it is not in force")
    time.sleep(4)
    answers = {name: set() for name in calls}
    threads = [threading.Thread(target=keep_trying, args=[calls[it], answers[it]]) for it in calls]
    for thread in threads:
        thread.start()
    group.start(*down)
    for thread in threads:
        thread.join()
    need(all(it & {200, 403} for it in answers.values()), f"server 1 does not answer: {answers}")
    group.await_health()
    done = ["revoked a van"] * own(f"sessions/{van}")["revoked"] + ["read reports"] * (200 in answers["read"])
    print(answers, done, flush=True)
    wrongs += done
verdict(wrongs, f"in 3 restarts, the revoked key: {wrongs or 'did nothing'}")
