"""A stolen enroller enrols a name that is in use, with another home, and sends reports. It is then
revoked, and so is the false vehicle, by its session id. What does a reader get for that name at each
server? And does `enroll --replace` stop the real vehicle's old key, as it says? Two honest enrollers with
the same name in their CSV files have the same effect. Control: the reader's answers before the false
vehicle exists."""

import glob
import json
import os
import re
import shutil
import subprocess as sp

from group import BINARY, Group, is_refused, verdict

group = Group([1] * 5).found()
group.must("credential", "issue", "enroller", "factory")
real = re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", "van-7", "--home", "s5")).group()
assert group.send("van-7", ["real"], via=1)
wrenfield = lambda folder, *args, **options: sp.run(
    [BINARY, "--dir", f"{group.root}/{folder}", *map(str, args)],
    timeout=60,
    capture_output=True,
    text=True,
    **options,
)
reader = lambda server: ["--credentials", f"{group.dir}/reader", "--api", group.addresses(server)[2]]
read = lambda: [
    wrenfield("reader", "query", "van-7", *reader(server)).stdout.split()[-1:] for server in range(1, 6)
]
assert read() == [["real"]] * 5, read()

open(f"{group.root}/fleet.csv", "w").write("name,home\nvan-7,s1\n")
enroller = ["--credentials", f"{group.dir}/credentials/factory.enroller", "--api", group.addresses(1)[2]]
enrolled = wrenfield(
    "thief", "enroll", "--csv", f"{group.root}/fleet.csv", "--out", f"{group.root}/false.jsonl", *enroller
)
if is_refused(enrolled, "van-7 is already enrolled"):
    verdict(False, f"the second van-7 is refused: {enrolled.stderr.strip()}")
false = json.load(open(f"{group.root}/false.jsonl"))
kept = glob.glob(f"{group.dir}/**/van-7/credentials.json", recursive=True)[0]
copy = kept.replace(group.dir, f"{group.root}/thief")
os.makedirs(os.path.dirname(copy), exist_ok=True)
json.dump(false["credentials"], open(copy, "w"))
sent = wrenfield("thief", "send", "van-7", "--to", group.addresses(1)[0], "--patience", 10, input="FORGED\n")
print("the false vehicle's report:", "saved" if sent.returncode == 0 else sent.stderr)
group.must("credential", "revoke", "factory")
group.must("revoke", false["session"])

answers = read()
print("query van-7, at servers 1 to 5:", answers)
feed = [json.loads(line) for line in wrenfield("reader", "feed", *reader(1)).stdout.splitlines()]
print("feed:", [(it["name"], it["session"]) for it in feed])

shutil.copytree(os.path.dirname(kept), os.path.dirname(kept).replace(group.dir, f"{group.root}/old-tracker"))
replaced = group.run(
    "enroll", "van-7", "--replace", "--server", 1 + (answers + [["FORGED"]]).index(["FORGED"]) % 5
)
print(replaced.stdout.partition("\n")[0], replaced.stderr, f"(the real session is {real})")
old_key_works = (
    replaced.returncode == 0
    and wrenfield(
        "old-tracker", "send", "van-7", "--to", group.addresses(1)[0], "--patience", 8, input="old key\n"
    ).returncode
    == 0
)
verdict(
    ["FORGED"] in answers or old_key_works,
    f"{answers.count(['FORGED'])} of 5 servers give the false vehicle's reports as van-7's; after --replace the old key {'still works' if old_key_works else 'has stopped'}",
)
