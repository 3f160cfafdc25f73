"""As in unsafe_recovery_just_after_the_loss.py, a shard has two lost voters and one on a copied disk. But here a proxy
has it claim a leader in the first answer of `status`, so the command always meets that moment. It must refuse
before it abandons the three."""

import shutil

from api_proxy import behind_api_proxies
from group import verdict
from restore_rig import Fleet, wait_for

lost, copied, witness = [1, 2, 3], 5, 6
group = behind_api_proxies(Fleet([1] * 10), range(4, 11)).found()
group.enroll("van", "s4")
assert group.report("van", ["a"], patience=90)
group.power_off(*lost, copied)
copy = shutil.copytree(group.data(copied), f"{group.root}/copy")
shutil.rmtree(group.data(copied))
shutil.copytree(copy, group.data(copied))
group.start(copied)


def refuses():
    """Without --yes it stops at its question, if not before."""
    done = group.run("unsafe-recover", *lost, "--server", witness, input="", timeout=90)
    said = done.stdout + done.stderr
    print(said)
    return f"disks of server {copied}." in said or (False if "may have the only copies" in said else None)


wait_for("that shard's leader to step down", refuses, 180)
claims = []


def claim_to_lead(_, path, answer):
    if path == "/v1/status" and not claims:
        claims.append(path)
        for _, seen in answer["logs"]:
            if seen:
                seen["replica"].update(leader=seen["seen_by"], waiting_for=[], short=False)


group.alter = claim_to_lead
refused = refuses()
if refused is None or not claims:
    raise SystemExit("set-up failed: it stopped for another reason")
verdict(not refused, "it refused" if refused else "it would abandon them")
