"""The cure for a stolen issuer is to revoke it. An admin whose credentials are from that issuer ends its own key by doing
so, and must still be able to wait until the archive has the revocation, and to repeat the command."""

import os

from group import Group, verdict

group = Group([1, 1, 1, 1, 1]).found()
os.makedirs(lake := f"{group.root}/lake")
group.must("archive", "set", lake, "--unprotected", "--yes")
bob, sso = f"{group.root}/bob", f"{group.root}/sso"
group.must("credential", "issue", "issuer", "sso", "--roles", "admin", "--out", sso)
group.must("credential", "issue", "admin", "bob", "--out", bob, "--issuer", sso)
tries = [group.run("credential", "revoke", "sso", "--credentials", bob) for _ in range(2)]
print(tries[-1].stdout, tries[-1].stderr, sep="")
codes = [it.returncode for it in tries]
verdict(any(codes), f"two tries exited with {codes}, and the group is {group.status().get('condition')}")
