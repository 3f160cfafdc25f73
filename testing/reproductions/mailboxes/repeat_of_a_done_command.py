"""A van does a setting, and parks while that is changed 40 times. The first `send` is then repeated under its key.
The van must still be handed the newest value."""

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
first = "command", "send", "van", "--key", "first", "--setting", "speed", "--payload", "stale"
receive = "receive", "van", "--to", group.addresses(1)[0], "--patience", 60
group.must(*first)
assert "stale" in group.must(*receive)
for value in range(40):
    group.must("command", "send", "van", "--setting", "speed", "--payload", value)
group.must(*first)
handed = [line.split(": ")[1] for line in group.must(*receive).splitlines()]
verdict(handed != ["speed = 39"], f"the vehicle was handed {handed}")
