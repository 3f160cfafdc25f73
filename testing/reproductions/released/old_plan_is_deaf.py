"""A plan from 0.1.0's examples/plan.sh binds each server to its own address. A group that is founded from it today, or restored
from a folder that has it, must hear vehicles at an anycast address too. It runs in a network namespace of its own."""

import os
import subprocess as sp
import sys

from group import BINARY, verdict
from previous_release import previous
from restore_rig import Fleet

if len(sys.argv) == 1:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, previous()])
OWN, ANYCAST = "192.0.2.11", "192.0.2.1"
for command in "link set lo up", f"address add {OWN} dev lo", f"address add {ANYCAST} dev lo":
    sp.run(["ip", *command.split()], check=True)


class OnOneMachine(Fleet):
    def addresses(self, server):
        return [f"{OWN}:{7090 + 10 * server + it}" for it in range(3)]

    def hears_anycast(self, van):
        self.enroll(van)
        return not self.run("send", van, "--to", f"{ANYCAST}:7100", "--patience", 20, input="a\n").returncode


founded = OnOneMachine([1] * 5).found()
heard = [founded.hears_anycast("van")]
founded.stop()

restored = OnOneMachine([1] * 5, binary=sys.argv[1])
restored.found().enroll("van")
restored.binary = BINARY
restored.must_restore("--revoked", "/dev/null")
heard.append(restored.hears_anycast("cab"))
verdict(not all(heard), f"the founded group and the restored one hear the anycast address: {heard}")
