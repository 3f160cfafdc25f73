"""A parked van's setting is changed so often that its mailbox forgets the first value's key. That `send` is then repeated.
So it is from a copy of the sender's folder, which has no record of it. The van must still be handed the newest value."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
elsewhere = shutil.copytree(f"{group.dir}/credentials/dispatch.sender", f"{group.root}/elsewhere")
send = "command", "send", "van", "--setting", "speed", "--payload"
group.must(*send, "stale", "--key", "first")
with ThreadPoolExecutor(8) as pool:
    # One that another overtakes fails, but the mailbox shows it as replaced all the same.
    sends = pool.map(lambda value: group.run(*send, value), range(1200))
    need(sum("speed" in it.stdout for it in sends) > 1100, "enough values")
group.must(*send, "newest")
group.run(*send, "stale", "--key", "first")
group.run(*send, "stale", "--key", "first", "--credentials", elsewhere)
handed = group.must("receive", "van", "--to", group.addresses(1)[0], "--patience", 60)
handed = [line.split(": ")[1] for line in handed.splitlines()]
verdict(handed != ["speed = newest"], f"the vehicle was handed {handed}")
