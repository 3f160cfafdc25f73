"""After `restore --in-place`, the purge reads the object that the lost history's purge made, and uploads
the same bytes under the same name. If the store garbles that one upload, the read-back notices, but the
only copy of other vehicles' reports is already destroyed. With the argument `control`, the one garbled
upload comes in the first purge, which mends it."""

import re
import sys

import s3
from erasure_rig import advice, await_archiving, query, restored, secrets, send, take_cold_copy, told, until
from group import verdict
from history_rig import new_group, one_van_a_part
from previous_release import restores_in_place

restores_in_place()


class Garbling(dict):
    armed, garbled = False, None

    def __setitem__(self, key, body):
        if self.armed and re.search(r"/shard-0/.*p\d+-0-\w+\.parquet$", key):
            self.armed, self.garbled, body = False, key, body[:2000] + bytes(64) + body[2064:]
        super().__setitem__(key, body)


store = s3.objects = Garbling()
group = new_group()
van, leaver, _ = one_van_a_part(group)
sent, gone = send(group, van, secrets(20)), send(group, leaver, secrets(20))
group.must("archive", "set", s3.URL, "--after", "1s")
await_archiving(group, sent + gone)
take_cold_copy(group)

store.armed = "control" in sys.argv
group.must("erase", leaver, "--now", "--yes")
store.armed = "control" not in sys.argv
restored(group)

until(lambda: query(group, van) == sent, 45)
answer = query(group, van)
kept = max(sum(it in body for it in sent) for body in list(store.values()))
print("garbled once:", store.garbled, "\nquery:", told(answer), "\nstatus:", advice(group)[:900])
verdict(
    answer != sent,
    f"a van that nobody erased gets: {told(answer)[:60]}; the best object in the store has {kept} of its 20 reports whole",
)
