"""docs/history.md: the feed stops at lost history, and "through the API, the refusal carries the cursor to
go on from". It carries only a structure of the server's own, which no call takes. Cursors are opaque, so a
reader over HTTPS cannot get past the loss without also skipping reports that survive. A restore from the
archive leaves such a loss in every shard that was busy."""

import http.client
import json
import os
import ssl
import time
import urllib.parse

from group import verdict
from rig import Rig

group = Rig([1] * 5).found()
os.mkdir(lake := f"{group.root}/lake")
group.must("archive", "set", lake, "--after", "1h")
group.must("enroll", "van", "--home", "s1")
assert group.send("van", ["never archived"], 1)
group.must("enroll", "another", "--home", "s1")  # so that there is a backup from after that report
time.sleep(6)
group.power_off(*range(1, 6))
old, group.dir = group.dir, f"{group.root}/new"
group.must("restore", "--old-dir", old, "--from", lake, "--yes")
for server in range(6, 11):
    group.tune(server)
    group.start(server)
group.must("bootstrap")
group.must("status", "--wait")
tls = ssl.create_default_context(cafile=f"{group.dir}/reader/root.pem")
tls.check_hostname = False
tls.load_cert_chain(f"{group.dir}/reader/cert.pem", f"{group.dir}/reader/key.pem")


def get(path):
    connection = http.client.HTTPSConnection(group.addresses(1)[2], context=tls)
    connection.request("GET", "/v1/" + path)
    response = connection.getresponse()
    return response.status, json.load(response)


def strings(value):
    return (
        [value]
        if isinstance(value, str)
        else [text for inner in value.values() for text in strings(inner)]
        if isinstance(value, dict)
        else []
    )


cursor = get("feed")[1]["cursors"][0]
for _ in range(10):
    status, answer = get("feed/" + cursor)
    if status != 200:
        break
    cursor = answer["next"]
assert status == 410, (status, answer)
print(answer["refusal"])
tried = {
    text: get("feed/" + urllib.parse.quote(text))[0]
    for text in strings(answer["refusal"]) + [json.dumps(answer["refusal"]["Lost"]["resume"])]
}
verdict(
    all(status in (400, 404) for status in tried.values()),
    f"given as a cursor, what the refusal carries is answered with {list(tried.values())}",
)
