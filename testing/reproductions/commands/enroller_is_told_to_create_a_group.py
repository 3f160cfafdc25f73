"""An enroller runs `enroll --replace`. It must be told that this needs the root key, and that way must work."""

import subprocess as sp

from group import BINARY, Group, verdict

group = Group([2, 2, 1]).found()
shop = f"{group.root}/shop.enroller"
group.must("credential", "issue", "enroller", "shop", "--out", shop)
enroll = [BINARY, "enroll", "van", "--credentials", shop, "--api", group.addresses(1)[2]]
sp.run(enroll, cwd=group.root, check=True)
refused = sp.run([*enroll, "--replace"], cwd=group.root, capture_output=True, text=True)
if refused.returncode == 0 or "needs the root key" not in refused.stderr:
    verdict(True, f"it exits {refused.returncode}: {refused.stderr}")
group.must("enroll", "van", "--replace")
verdict(not group.send("van", ["report"], 1), "the enroller is sent to the root key, which replaces it")
