"""Server 1 is removed from another copy of the folder, and runs on. It is first in this copy's list, and
`enroll`, `register`, `credential list` and `status` took what it last knew for the group's word."""

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 6).found()
factory = f"{group.root}/factory"
group.must("credential", "issue", "reader", "billing")
group.must("credential", "issue", "enroller", "factory", "--out", factory)
old = group.copy_folder("backup")
group.must("remove", "--now", 1, "--yes")
group.must("rekey", "--fresh")
group.must("credential", "revoke", "billing")
group.must("status", "--wait")
wait_for(
    "server 1 to miss the others",
    lambda: group.run_from(old, "status", "--server", 1).stdout.startswith("stalled"),
)

wrong = []
listed = group.run_from(old, "credential", "list").stdout.splitlines()
if not any(line.startswith("billing") and "revoked" in line for line in listed):
    wrong.append("credential list")
if group.run_from(old, "status").stdout.startswith("stalled"):
    wrong.append("status")
for command in [("enroll", "van1"), ("enroll", "van2", "--credentials", factory), ("register",)]:
    done = group.run_from(old, *command)
    if done.returncode or "has not been told" in done.stderr:
        wrong.append(" ".join(command[:2]))
verdict(wrong, f"misled: {wrong}")
