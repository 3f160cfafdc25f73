"""What docs/anycast.md tells its reader to use."""

import re
import textwrap
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TEXT = (ROOT / "docs/anycast.md").read_text()


def block(containing, text=TEXT):
    blocks = re.findall(r"```\w+\n(.*?) *```", text, re.DOTALL)
    (found,) = (it for it in blocks if containing in it)
    return textwrap.dedent(found)


MACHINES = block("site lisbon")
PREFIXES = dict(zip((4, 6), re.search(r"anycast (.*)", MACHINES)[1].split(), strict=True))
ADDRESSES = {family: prefix.partition("/")[0] for family, prefix in PREFIXES.items()}
# Each site's name, its servers' AS and its router's.
SITES = re.findall(r"site (\w+) .*\nbgp as (\d+) .* as (\d+)", MACHINES)
HOSTS = re.findall(r"^server (\S+)", MACHINES, re.MULTILINE)
UNIT, BIRD_UNIT = (
    dict(re.findall(r"^(\w+)=(.*)", (ROOT / "deploy" / name).read_text(), re.MULTILINE))
    for name in ("wrenfield-announce.service", "bird-priority.conf")
)
