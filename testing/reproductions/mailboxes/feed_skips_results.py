"""A van does 40 commands while the feed's reader is stopped. The reader must fail, and then go on if it is told to."""

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
feed = "command", "feed", "--cursors", f"{group.root}/cursors", "--exec", f"cat >> {group.root}/fed"
group.must(*feed)
for _ in range(4):
    for number in range(10):
        group.must("command", "send", "van", "--payload", number)
    group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat", "--patience", 60)
again = group.run(*feed)
if again.returncode:
    assert "--skip-lost" in again.stderr, again
    group.must(*feed, "--skip-lost")
    group.must(*feed)
    assert len(open(f"{group.root}/fed").readlines()) == len(group.must("command", "feed").splitlines()) == 32
verdict(again.returncode == 0, f"the feed that had missed eight results exited {again.returncode}")
