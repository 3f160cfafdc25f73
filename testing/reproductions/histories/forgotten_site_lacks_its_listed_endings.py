"""A group has no archive. A site is added, one of its vans is revoked, and another gets a new key, which only `endings.jsonl` keeps.
An unsafe recovery forgets the site, and it is added again. Both old keys must stay out, and the new one must work."""

import os
import shutil

from group import need, verdict
from sources_rig import is_acknowledged, tracker
from survivors_rig import SURVIVORS, Survivors

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.


def add_the_site():
    group.count += 1
    server = group.count
    group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(server)))
    group.tune(server)
    group.start(server)
    group.must("add", "--resume", server)
    group.await_health()


group = Survivors()
group.take_cold_copy(snapshot=True)
add_the_site()
for van in "revoked", "replaced", "sound":
    group.enroll(van, "s6")
    need(group.report(van, ["before"], patience=90), "an ack")
thieves = {van: tracker(group, van) for van in ("revoked", "replaced")}
group.must("revoke", "revoked")
group.must("enroll", "replaced", "--replace")
group.power_off(*SURVIVORS, 6)
for server in SURVIVORS:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.lose_the_others()
group.recover_unsafely(None)
add_the_site()
need(group.report("sound", ["later"], patience=90), "an ack")
served = [van for van, it in thieves.items() if is_acknowledged(group, it)]
has_its_key = group.report("replaced", ["later"], patience=60)
verdict(served or not has_its_key, f"ended keys that are served: {served}; the new one works: {has_its_key}")
