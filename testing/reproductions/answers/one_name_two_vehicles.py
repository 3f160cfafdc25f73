"""`enroll --csv` never asks the group whether a name is taken, as `enroll NAME` does (the control). So an
enroller gives the name of a vehicle in service a second session, at another home. `query NAME` then gives
one session's reports or the other's, whichever shard answers first."""

import os
import subprocess as sp

from group import BINARY, Group, is_refused, verdict

group = Group([1] * 5).found()
group.must("enroll", "van-7", "--home", "s1")
assert group.send("van-7", [f"first {n}" for n in range(100)], via=1)
group.must("credential", "issue", "enroller", "factory")
group.must("credential", "issue", "reader", "billing")


def elsewhere(folder, credentials, *args, server=1):
    """As on a machine that has only these credentials."""
    os.makedirs(f"{group.root}/{folder}", exist_ok=True)
    flags = ["--credentials", f"{group.dir}/credentials/{credentials}", "--api", group.addresses(server)[2]]
    return sp.run(
        [os.path.abspath(BINARY), *args, *flags], cwd=f"{group.root}/{folder}", capture_output=True, text=True
    )


single = elsewhere("factory", "factory.enroller", "enroll", "van-7", "--home", "s3")
print("enroll van-7:", single.returncode, single.stderr.strip())
assert is_refused(single, "already"), "the control failed"
open(f"{group.root}/factory/fleet.csv", "w").write("name,home\nvan-7,s3\nvan-8,s3\n")
fleet = elsewhere("factory", "factory.enroller", "enroll", "--csv", "fleet.csv", "--out", "fleet.jsonl")
print("enroll --csv:", fleet.returncode, fleet.stdout.strip(), fleet.stderr.strip())

answers = {}
for server in range(1, 6):
    done = elsewhere("billing", "billing.reader", "query", "van-7", server=server)
    answers[server] = None if done.returncode else len(done.stdout.splitlines())
    print(
        f"query van-7 at server {server}: exit {done.returncode}, {answers[server]} reports {done.stderr.strip()}"
    )
short = [server for server, count in answers.items() if count != 100]
verdict(short, f"van-7 has 100 acknowledged reports, and servers {short} failed, or gave a short answer")
