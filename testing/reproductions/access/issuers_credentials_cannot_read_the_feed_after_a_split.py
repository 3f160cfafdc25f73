"""Once a shard with reports has split, `feed` and `export` must still work for the readers and admins that an issuer has
given. Each page of a closed shard asks its children for alarms, on the caller's behalf."""

from group import Group, need, verdict

group = Group([1, 1, 1, 1, 1]).found()
root = group.root
group.must("enroll", "van", "--home", "s1")
need(group.send("van", ["one", "two", "three"], via=1), "the group takes no report")
group.must("split", 0)
group.must("credential", "issue", "issuer", "sso", "--roles", "reader,admin", "--out", f"{root}/sso")
need(
    len(group.must("feed", "--credentials", f"{group.dir}/reader").splitlines()) == 3,
    "the root's reader has no feed",
)

failed = []
for role in "reader", "admin":
    group.must(
        "credential",
        "issue",
        role,
        "ada",
        "--issuer",
        f"{root}/sso",
        "--expires",
        "15min",
        "--out",
        f"{root}/{role}",
    )
    ada = "--credentials", f"{root}/{role}"
    need(len(group.must("query", "van", *ada).splitlines()) == 3, "the credentials do not work at all")
    for command in ["feed"], ["export", f"{root}/{role}.parquet"]:
        done = group.run(*command, *ada)
        print(f"$ {command[0]}, as {role} ->", done.returncode, done.stderr.strip())
        failed += [f"{role}'s {command[0]}"] * bool(done.returncode)
verdict(failed, f"with an issuer's credentials, these failed: {failed}")
