"""Server 5 is down while an admin and a gateway are revoked, and then starts on its own disk, with every link sound.
Callers that keep trying with the revoked keys must not get through in its first moments: no van may be revoked or
erased, no quota changed, no mailbox read and no report saved."""

import base64
import threading
import time
from collections import Counter

import https
from group import Group, need, verdict

group, wrongs = Group([2, 2, 1]).found(), Counter()


def own(path):
    return https.call(group, 1, "admin", "GET", f"/v1/{path}")[1]


def keep_trying(call, statuses):
    """Until it is answered for good."""
    deadline = time.monotonic() + 90
    link = https.connect(group, 5, call[0])
    while not statuses & {200, 403} and time.monotonic() < deadline:
        statuses.add(https.call(group, 5, *call, connection=link)[0])
        link.close()
        time.sleep(0.001)


for n in range(3):
    admin, gateway = f"credentials/eve{n}.admin", f"credentials/depot{n}.gateway"
    group.must("credential", "issue", "admin", f"eve{n}")
    group.must("credential", "issue", "gateway", f"depot{n}")
    group.must("enroll", f"van{n}"), group.must("enroll", f"lorry{n}", "--gateway", f"depot{n}")
    need(group.send(f"van{n}", ["one", "two", "three"], via=1), "no ack")
    van, lorry = (own(f"vehicles/{name}{n}")["session"] for name in ("van", "lorry"))
    at = https.call(group, 1, gateway, "POST", "/v1/batches", {"parts": [{"session": lorry}]})[1]["parts"][0]
    part = {
        "session": lorry,
        "reports": [base64.b64encode(b"forged").decode()],
        **{k: at[k] for k in ("writer", "next", "hash")},
    }
    calls = {
        "revoke": (admin, "POST", f"/v1/sessions/{van}/revoke?unregistered=true", None),
        "erase": (admin, "POST", f"/v1/sessions/{van}/erase", {"below": 3}),
        "quota": (
            admin,
            "PUT",
            "/v1/quota",
            {"reports_per_s": 100 + n, "bytes_per_s": 10**6, "backlog": 1000},
        ),
        "results": (admin, "GET", f"/v1/sessions/{van}/commands", ...),
        "save": (gateway, "POST", "/v1/batches", {"parts": [part]}),
    }
    group.kill(5)
    for name in f"eve{n}", f"depot{n}":
        group.must("credential", "revoke", name)
    need(
        all(https.call(group, via, *calls["quota"])[0] == 403 for via in (1, 2, 3, 4)),
        "the running servers take the key",
    )

    answers = {name: set() for name in calls}
    threads = [threading.Thread(target=keep_trying, args=[calls[it], answers[it]]) for it in calls]
    for thread in threads:
        thread.start()
    group.start(5)
    for thread in threads:
        thread.join()
    need(all(it & {200, 403} for it in answers.values()), f"server 5 does not answer: {answers}")
    group.await_health()
    effects = {
        "got an answer": any(200 in it for it in answers.values()),
        "revoked a van": own(f"sessions/{van}")["revoked"],
        "erased a van's reports": own(f"sessions/{van}")["erased"] > 0,
        "changed the quota": own("directory")["quota"]["reports_per_s"] == 100 + n,
        "saved a report": own(f"sessions/{lorry}")["reports"] > 0,
    }
    print(
        {name: sorted(it - {0}) for name, it in answers.items()},
        "->",
        done := [it for it in effects if effects[it]],
    )
    wrongs.update(done)
verdict(wrongs, f"in 3 restarts, revoked keys {dict(wrongs) or 'changed nothing'}")
