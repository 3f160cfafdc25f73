"""This month's spreadsheet repeats last month's vans, of which another folder enrolled one. With --skip-existing, only
its new rows are enrolled, and the others' credentials go on working. An admin does not look up each row of a long file."""

import json
from pathlib import Path

from group import Group, is_refused, verdict
from steps import need, say

g = Group([1] * 5).found()
factory = ["--credentials", f"{g.root}/factory"]
g.must("credential", "issue", "enroller", "factory", "--out", factory[1])
g.must("enroll", "old-1")
g.must("enroll", "old-2", *factory)
sheet, out = Path(g.root, "fleet.csv"), Path(g.root, "keys.jsonl")


def enroll(rows: list[str], *options: str):
    sheet.write_bytes("\r\n".join(["\ufeffName;Public key;Depot", *rows, ";;"]).encode())
    out.unlink(missing_ok=True)
    done = say(g, "enroll", "--csv", sheet, "--out", out, *options)
    lines = out.read_text().splitlines() if out.exists() else []
    return done, {it["name"]: it["credentials"] for it in map(json.loads, lines)}


wrong = []
for old in "old-1", "old-2":
    done, keys = enroll([old, "new-1"])
    if not is_refused(done, "--skip-existing") or keys:
        wrong.append(f"without the flag, a file that repeats {old} enrols {list(keys)}")
done, keys = enroll(["old-1", "new-1", "new-1"], "--skip-existing")
if not is_refused(done, "twice") or keys:
    wrong.append(f"a new name that comes twice enrols {list(keys)}")

month = ["old-1", "new-1;;Leeds", "old-2", "new-2"]
done, keys = enroll(month, "--skip-existing")
if done.returncode or list(keys) != ["new-1", "new-2"] or "passed over 2 rows" not in done.stdout:
    verdict(True, f"the root's folder enrols {list(keys)}")
(file := Path(g.root, "new-1.json")).write_text(json.dumps(keys["new-1"]))
g.must("send", "--credentials", file, "--to", g.addresses(1)[0], input="hello\n")
need(g.must("query", "new-1") == "hello\n", "the new van's report")

done, keys = enroll([*month, "new-3"], "--skip-existing", *factory)
if done.returncode or list(keys) != ["new-3"]:
    wrong.append(f"the enroller enrols {list(keys)}")
done, keys = enroll([f"old-1;{'09' + '00' * 31}", "new-3"], "--skip-existing")
if done.returncode or keys or "--replace" not in done.stderr:
    wrong.append("an old van's new key is passed over in silence")

depot = [f"depot-{n}" for n in range(6000)]
need(list(enroll(depot, *factory)[1]) == depot, "the enroller's own vans")
g.must("split", 0)
done, keys = enroll(["new-4", *depot, "new-5"], "--skip-existing")
calls = "".join(it.read_text() for it in Path(g.dir).glob("servers/*/server.audit.jsonl"))
need("/v1/vehicles/old-2" in calls, "an earlier look-up in the audit log")
if done.returncode or list(keys) != ["new-4", "new-5"] or "/v1/vehicles/depot-" in calls:
    wrong.append(f"a long file enrols {list(keys)[:3]}, with {calls.count('/v1/vehicles/depot-')} look-ups")
wrong += [f"{it} cannot report" for it in ("old-1", "old-2") if not g.send(it, ["still here"], via=1)]
verdict(wrong, "; ".join(wrong) or "only new rows were enrolled")
