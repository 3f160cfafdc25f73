"""A tracker whose key is in a secure element is revoked, and then found again. `enroll --replace
--public-key` is given that same key, the only one it has. The command exits 0 and says that the key was
replaced and the old one has stopped, but nothing changed: the vehicle is still revoked."""

import json
import sys

from group import Group, verdict

PRIVATE, PUBLIC = (
    "05" * 32,
    "50a61409b1ddd0325e9b16b700e719e9772c07000b1bd7786e907c653d20495d",
)  # from docs/protocol.md
group = Group([2, 2, 1]).found()


def reports(line):
    file = f"{group.dir}/vehicles/van/credentials.json"
    credentials = {**json.load(open(file)), "private_key": PRIVATE}
    open(file, "w").write(json.dumps(credentials))
    return group.send("van", [line], 1, patience=10)


group.must("enroll", "van", "--public-key", PUBLIC)
if not reports("before"):
    sys.exit("set-up failed: not acknowledged")
group.must("revoke", "van")
done = group.run("enroll", "van", "--replace", "--public-key", PUBLIC)
print((done.stdout + done.stderr).splitlines()[0])
is_served = reports("after")
verdict(
    done.returncode or not is_served,
    f"--replace exits {done.returncode}, and the vehicle is served: {is_served}",
)
