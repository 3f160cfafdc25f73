"""The group's only admin has expired. One command beside the root key must renew it, and tell the group.
`init --update` must then be able to ask the group with it, since `operator` has been revoked."""

from group import Group, verdict, wait_for

group = Group([1] * 5).found()
ada = "--credentials", f"{group.dir}/credentials/ada.admin"
group.must("credential", "issue", "admin", "ada", "--expires", "3s")
group.must("credential", "revoke", "operator")
wait_for("the expiry", lambda: "have expired" in group.run("addresses", *ada).stderr)

renewed = group.run("credential", "issue", "admin", "ada", "--expires", "90d", "--replace", *ada)
updated = group.run("init", "--update", *ada)
print(renewed.stdout, renewed.stderr, updated.stdout, updated.stderr)
verdict(
    renewed.returncode or updated.returncode or "could not be asked" in updated.stderr,
    f"the renewal exited {renewed.returncode}, and `init --update` {updated.returncode}",
)
