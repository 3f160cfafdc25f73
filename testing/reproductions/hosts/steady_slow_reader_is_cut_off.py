"""A reader takes a stream of reports at one a second, which keeps its window shut for minutes. It must get them all.

Another has stopped reading, and its key then wants more connections than it may have. That one must be cut off."""

import copy
import http.client
import resource
import time

import https
from group import Group, noise, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
group.must("credential", "issue", "reader", "stuck", "--out", f"{group.root}/stuck")
assert group.send("van", noise(9000), 1)
session = https.call(group, 1, "reader", "GET", "/v1/vehicles/van")[1]["session"]


def stream(folder):
    link = https.connect(group, 1, folder, timeout=60)
    link.request("GET", f"/v1/sessions/{session}/reports", headers={"Accept": "application/x-ndjson"})
    return link.getresponse()


def count(reports, slow_for):
    got, hurry_at = 0, time.monotonic() + slow_for
    try:
        for _ in reports:
            got += 1
            time.sleep(time.monotonic() < hurry_at)
            if got == 10 and slow_for:
                crowd()
    except (OSError, http.client.HTTPException) as error:
        print(repr(error))
    return got


def crowd():
    model = https.connect(group, 1, f"{group.root}/stuck")
    for link in [copy.copy(model) for _ in range(2049)]:
        https.call(group, 1, None, "GET", "/v1/health", connection=link)


stuck = stream(f"{group.root}/stuck")
slow, stuck = count(stream("reader"), 90), count(stuck, 0)
verdict(
    slow < 9000 or stuck == 9000, f"of 9,000 reports, the slow reader got {slow} and the stuck one {stuck}"
)
