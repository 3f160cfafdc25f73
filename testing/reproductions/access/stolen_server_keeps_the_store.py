"""A server is stolen, with its key to the store. The operator runs the guide's commands, and does what they say.
Is the thief's key ended, and does the group go on using the store with no restart? One server is forgotten at
first, which the check must find."""

import re
import threading

import s3
from group import Group, verdict
from restore_rig import wait_for

valid, caller, parse = {"old"}, threading.local(), s3.S3.parse_request


def note_key(request):
    is_parsed = parse(request)
    found = is_parsed and re.search(r"Credential=(\w+)/", request.headers.get("Authorization", ""))
    caller.key = found and found[1]
    return is_parsed


def give(key, *servers):
    for server in servers:
        with open(f"{group.dir}/servers/{server}/archive.env", "w") as file:
            file.write(f"AWS_ACCESS_KEY_ID={key}\nAWS_SECRET_ACCESS_KEY=secret\n")


s3.S3.parse_request, s3.denies[0] = note_key, lambda *_: caller.key not in valid
group = Group([2, 2, 2])
give("old", *range(1, 7))
group.found().must("archive", "set", s3.URL, "--after", "1s")
group.kill(6)
said = group.must("remove", "--now", 6, "--yes") + group.must("rekey", "--fresh")
if "archive.env" not in said:
    verdict(True, "the cure is over, and nothing has said that the thief's key to the store still works")

valid.add("new")
give("new", 1, 2, 3, 4)
valid.remove("old")
assert "server 5 cannot use" in group.run("archive", "set", s3.URL).stderr
give("new", 5)
group.must("archive", "set", s3.URL)
group.must("enroll", "van")
before = set(s3.objects)
assert group.send("van", ["after the cure"], via=1)
wait_for("a backup under the new key", lambda: any("/backups/" in it for it in set(s3.objects) - before))
group.await_health()
verdict(False, "the old key is ended, and the group uses the new one")
