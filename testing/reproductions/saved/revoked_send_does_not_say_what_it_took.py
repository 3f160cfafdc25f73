"""`send` puts lines in its outbox, and then meets a revocation. It says to run `enroll --replace`, and not that it has
taken lines. The same input is sent again, and is saved twice.
With `sync` a sync of the outbox fails instead. `send` says that it stopped at that line, which may be saved too."""

import os
import re
import subprocess as sp
import sys

from group import Group, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
static int syncs;
int fdatasync(int fd) {
    if (++syncs > 40) return errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}
"""
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
assert group.send("van", ["first"], via=1)
env, patience = dict(os.environ), 60
if "sync" in sys.argv:
    env["LD_PRELOAD"] = shim = f"{group.root}/shim.so"
    sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
else:
    group.must("revoke", "van")
    patience = 3
lines = [f"line{n}" for n in range(100)]
command = group.command("send", "van", "--to", group.addresses(1)[0], "--patience", patience)
failed = sp.run(command, input="\n".join(lines), text=True, capture_output=True, env=env, timeout=120)
print(failed.returncode, failed.stderr)
if "sync" not in sys.argv:
    group.must("enroll", "van", "--replace")
taken = re.search(r"(?:took|repeat the) (\d+) line", failed.stderr)
stopped = re.search(r"stopped at line (\d+)", failed.stderr)
first = int(taken[1]) if taken else int(stopped[1]) - 1 if stopped else 0
assert failed.returncode and group.send("van", lines[first:], via=1)
saved = group.must("query", "van").split()
twice, missing = len(saved) - len(set(saved)), set(lines) - set(saved)
in_doubt = int("may have taken the next" in failed.stderr)
verdict(twice > in_doubt or missing, f"{twice} lines were saved twice, and {len(missing)} never")
