"""`enroll --csv` is given one name and no header. It takes the name for the header, enrols nobody, and exits 0."""

import os

from group import Group, verdict

group = Group([2, 2, 1])
csv, out = f"{group.root}/fleet.csv", f"{group.root}/fleet.jsonl"


def enroll(text):
    open(csv, "w").write(text)
    done = group.run("enroll", "--csv", csv, "--out", out)
    return done.returncode, (done.stdout + done.stderr).strip()


code, said = enroll("van\n")
if code == 0 or "header" not in said or os.path.exists(out):
    verdict(True, f"it exits {code}: {said}")
code, said = enroll("name\nvan\n")
verdict(code != 0 or '"van"' not in open(out).read(), f"it is refused, and with a header says: {said}")
