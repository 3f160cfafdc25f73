"""A command may end while its other threads still call the group. The TLS library's exit handler would make their next
handshake abort the process, about once in 500 stops of a bridge. A preloaded handler that always aborts stands for it."""

import os
import subprocess as sp

from group import Group, verdict

SHIM = "#include <stdlib.h>\n__attribute__((destructor)) static void at_exit(void) { abort(); }"
group = Group([1] * 5).found()
shim = f"{group.root}/exit.so"
sp.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
options = {"env": os.environ | {"LD_PRELOAD": shim}, "cwd": group.root, "capture_output": True, "text": True}
first, second = (sp.run(group.command("enroll", "van"), **options) for _ in range(2))
exits = [first.returncode, second.returncode]
verdict(exits != [0, 1] or "enrolled van" not in first.stdout, f"an enrolment and its repeat exit {exits}")
