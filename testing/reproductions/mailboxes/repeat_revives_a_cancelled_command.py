"""A command is cancelled, and a setting is replaced. The vehicle is parked, and finishes nothing, while the setting is
changed 40 more times. Then both are sent again under their keys, which the guide calls harmless."""

from group import Group, verdict

group = Group([2, 2, 2]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
unlock = "command", "send", "van", "--key", "order-17", "--payload", "unlock"
first = "command", "send", "van", "--key", "first", "--setting", "speed", "--payload", "stale"
group.must(*unlock)
group.must("command", "cancel", "van", "--key", "order-17")
group.must(*first)
for value in range(40):
    group.must("command", "send", "van", "--setting", "speed", "--payload", value)
group.run(*unlock)
group.run(*first)
handed = group.must("receive", "van", "--to", group.addresses(1)[0])
handed = [line.split(": ")[1] for line in handed.splitlines()]
verdict(handed != ["speed = 39"], f"the vehicle was handed {handed}")
