"""Messages come for a name with two sessions, and on a topic whose first letter is not ASCII. Each stopped the bridge."""

import shutil
import subprocess as sp

from group import Group, verdict
from mqtt import Broker

group = Group([2, 2, 1])
old = [group.binary, "--dir", shutil.copytree(group.dir, f"{group.root}/old")]
sp.run([*old, "enroll", "twin", "--home", "s2"], check=True, capture_output=True)
group.found().must("enroll", "twin", "--home", "s1")
sp.run(
    [*old, "send", "twin", "--to", group.addresses(1)[0]], input=b"hello\n", check=True, capture_output=True
)
broker = Broker(group, "van")
broker.bridge("+/reports")
for name in ("twin", "Ölwagen", "van"):
    broker.publish(f"{name}/reports", "hello")
saved, rejects = broker.await_reports("van", "hello"), broker.rejects.read_text()
verdict(saved != ["hello"], f"the van has {saved}, and the rejects are {rejects!r}")
