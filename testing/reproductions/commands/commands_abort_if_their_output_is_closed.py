"""Many commands panic and abort if standard output is a closed pipe or a full disk. `enroll` then stops half way.

Each command writes to a pipe whose reader has gone, as after `| head -1` or `| grep -q`. `query`, `feed` and `status` end
quietly. Others die of SIGABRT. `enroll` dies after it has taken the name and before it has told the group.
An absurd span panics too, in every command that takes one.

No numbered promise covers the command line's crashes, but `main.rs` means a closed pipe to be no error.
With `--control` the output is read, and the span is ordinary.
"""

import os
import resource
import subprocess as sp
import sys

from group import Group, verdict

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
is_control = "--control" in sys.argv
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
aborted = []
for line in [
    "vehicle van",
    "placement",
    "credential list",
    "archive",
    "quota",
    "upgrade",
    "rekey",
    "enroll other",
]:
    reader, writer = os.pipe()
    is_control or os.close(reader)
    done = sp.run(group.command(*line.split()), stdout=writer, stderr=sp.PIPE, text=True, timeout=120)
    aborted += [line] * ("panicked" in done.stderr)
span = "1s 1000ms" if is_control else "18446744073709551615s 1000ms"
aborted += [f"query --since '{span}'"] * ("panicked" in group.run("query", "van", "--since", span).stderr)
verdict(bool(aborted), f"these panicked: {aborted}")
