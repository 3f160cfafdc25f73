"""Enrols many vehicles at once."""

import json
from pathlib import Path


def enroll(group, prefix, count):
    """What `enroll` writes for each. They are spread over three sites."""
    names, out = f"{group.root}/{prefix}.csv", f"{group.root}/{prefix}.jsonl"
    Path(names).write_text("name,home\n" + "".join(f"{prefix}-{n},s{n % 3 + 1}\n" for n in range(count)))
    group.must("enroll", "--csv", names, "--out", out, timeout=900)
    with open(out) as lines:
        yield from map(json.loads, lines)
