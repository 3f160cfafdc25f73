"""A sheet has a title row above its header, and another is two files joined with `cat`. Each must enrol its own
vehicles or be refused, since a name is for life. --control has neither row. `total` has a German one instead
of the second header."""

import json
import sys
from pathlib import Path

from group import Group, verdict

group, wrong = Group([1] * 5).found(), {}
for van, before, odd, after in [
    ("a", "", "Name:,Acme\n", "Plate,Name\nAB12CDE,a-1\nXY34ZZZ,a-2\n"),
    ("b", "name\nb-1\n", "Summe\n" if "total" in sys.argv else "name\n", "b-2\n"),
]:
    csv, out = Path(group.root, f"{van}.csv"), Path(group.root, f"{van}.jsonl")
    csv.write_text(before + ("" if "--control" in sys.argv else odd) + after)
    print(done := group.run("enroll", "--csv", csv, "--out", out))
    if not done.returncode:
        names = [json.loads(it)["name"] for it in out.read_text().splitlines()]
        if names != [f"{van}-1", f"{van}-2"]:
            wrong[odd.strip()] = names
verdict(wrong, f"wrongly enrolled, with exit 0: {wrong}")
