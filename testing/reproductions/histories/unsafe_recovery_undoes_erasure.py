"""An unsafe recovery brings erased reports back, although the archive's backup has the erasure. The
command tells the operator to repeat any recent `revoke`, and says nothing of `erase`. `status` then shows
nothing outstanding."""

import time

from erasure_rig import abandon, advice, lake_of, query, secrets, send, told, until, voters_of
from group import verdict
from history_rig import enroll, new_group

group = new_group(sites=[2, 2, 2, 1, 1])
enroll(group, "van")
lake_of(group, "1day")
enroll(group, "other")
send(group, "other", secrets(1))
group.must("compact")
sent = send(group, "van", secrets(20))
time.sleep(1)

voters = voters_of(group)
lost, survivors = voters[:3], voters[3:]
group.kill(*survivors)
print(group.must("erase", "van", "--yes").splitlines()[0], "; query:", told(query(group, "van")))
time.sleep(8)
said = abandon(group, lost, survivors)

time.sleep(10)
until(lambda: not isinstance(query(group, "van"), str), 90, "an answer")
answer = query(group, "van")
print("status:", advice(group))
verdict(
    answer != [],
    f"a query of the erased van gives {told(answer)}; the command mentioned erasures: {'eras' in said}",
)
