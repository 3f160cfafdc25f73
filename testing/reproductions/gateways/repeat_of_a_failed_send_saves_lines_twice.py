"""`send` exits 1 while its server is down, and says not to repeat its lines. The user repeats them, and each is saved twice."""

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("enroll", "van")
group.kill(1)
assert not group.send("van", "ab", via=1, patience=2)
assert group.send("van", "ab", via=2, patience=120)
saved = group.must("query", "van").split()
verdict(saved != ["a", "b"], f"the group has {saved}")
