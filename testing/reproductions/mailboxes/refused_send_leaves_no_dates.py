"""A send is refused by a full mailbox, and is later tried again with a longer life. It must get that life."""

import json

from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
send = "command", "send", "van", "--payload", "unlock", "--json", "--key"
for key in range(16):
    group.must(*send, key)
# One that a busy group made it call twice rightly keeps its dates.
keys = "abc"
for key in keys:
    need("mailbox is full" in group.run(*send, key, "--expires", "1h").stderr, "a refusal")
for key in range(len(keys)):
    group.must("command", "cancel", "van", "--key", key)
letters = [json.loads(group.must(*send, key, "--expires", "2h")) for key in keys]
hours = [(it["expires_ms"] - it["issued_ms"]) / 3_600_000 for it in letters]
verdict(2 not in hours, f"they live for {hours} hours")
