"""A fleet's CSV as a spreadsheet saves it must enrol the same vehicles as a clean one."""

import json
import shutil
from pathlib import Path

from group import Group, verdict

KEY = "09" + "00" * 31
group = Group([2, 2, 1])
shutil.copytree(group.dir, f"{group.root}/unused")


def enrolled(text, encoding="utf-8"):
    shutil.rmtree(group.dir)
    shutil.copytree(f"{group.root}/unused", group.dir)
    csv, out = Path(group.dir, "fleet.csv"), Path(group.dir, "fleet.jsonl")
    csv.write_bytes(text.encode(encoding))
    done = group.run("enroll", "--csv", csv, "--out", out)
    if done.returncode:
        verdict(True, f"{text!r} is refused: {done.stderr}")
    vehicles = map(json.loads, out.read_text().splitlines())
    return [(it["name"], it["session"], "private_key" in it["credentials"]) for it in vehicles], done.stderr


clean, _ = enrolled(f"name,home,public_key\nvan,s2,{KEY}\nbus,s3,\n")
for text, encoding in [
    (f"name;home;public_key\r\nvan;s2;{KEY}\r\nbus;s3;\r\n;;\r\n", "utf-8-sig"),
    (f"Name\tHome\tPublic Key\r\nvan\tS2\t{KEY}\r\nbus\ts3\t\r\n", "utf-16"),
    (f"Our fleet,,,\ndepot,home,name,public_key\nKöln,s2,van,{KEY}\nD4,s3,bus,\n", "cp1252"),
]:
    vehicles, notes = enrolled(text, encoding)
    if vehicles != clean:
        verdict(True, f"{text!r} gives {vehicles}, and not {clean}")
verdict("`depot`" not in notes, f"each file gives {clean}, and the last says {notes!r}")
