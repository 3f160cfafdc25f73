"""These two names have the same 48-bit hash, and only one is enrolled. The group found a vehicle by the hash alone,
though it had the name. So the other name, which is nobody's, gave that vehicle's reports, and `revoke` and `erase` of
it ended and destroyed that vehicle's. The control is a name with another hash."""

from group import Group, is_refused, verdict

ENROLLED, REFUSED = "van-4275327", "van-20624869"
group = Group([1] * 5).found()
group.must("enroll", ENROLLED, "--home", "s1")
assert group.send(ENROLLED, range(100), via=1)
assert is_refused(group.run("query", "van-1"), "no vehicle with the name"), "the control failed"

query = group.run("query", REFUSED)
print(f"query {REFUSED}: exit {query.returncode}, {len(query.stdout.splitlines())} reports")
for command in ["revoke", REFUSED], ["erase", REFUSED, "--now", "--yes"]:
    done = group.run(*command)
    print(done.stdout + done.stderr, end="")
left, reports_still = group.count_reports(ENROLLED, via=1), group.send(ENROLLED, ["more"], via=1, patience=3)
verdict(
    not is_refused(query, "no vehicle with the name") or left != 100 or not reports_still,
    f"a query for {REFUSED} gave {len(query.stdout.splitlines())} reports of {ENROLLED}, which now has {left} of its 100, "
    f"and {'can' if reports_still else 'cannot'} report",
)
