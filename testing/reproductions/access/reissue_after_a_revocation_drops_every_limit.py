"""A customer's limited key is stolen, so it is revoked and the name is issued again with --replace. No limit
may go without --drop-limits. The control does not revoke first."""

from group import Group, verdict
from steps import CONTROL, need, say

g = Group([1] * 5).found()
for van in "acme-1", "rival-1":
    g.must("enroll", van)
    need(g.send(van, [f"where {van} is"], via=1), "acks")
open(csv := f"{g.root}/acme.csv", "w").write("name\nacme-1\n")
g.must("credential", "issue", "reader", "acme", "--vehicles", csv, "--expires", "30d")
if not CONTROL:
    g.must("credential", "revoke", "acme")
again = say(g, "credential", "issue", "reader", "acme", "--replace")
read = say(g, "query", "rival-1", "--credentials", f"{g.dir}/credentials/acme.reader")
verdict(
    read.returncode == 0 or "--drop-limits" not in again.stderr,
    f"`issue --replace` exits {again.returncode}, and acme reads {read.stdout!r} of another's van",
)
