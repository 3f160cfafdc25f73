"""`recover` is run on a sound group whose store the root key has named, and nobody sets the archive again.

It forgot the archive. Archived reports could not be read, and a revocation was said to be done though no backup
would ever have it. With `mistyped`, it is given an id that no server has, and must ask before it goes on."""

import sys

from group import is_refused, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
if "mistyped" in sys.argv:
    has_asked = is_refused(group.run("recover", 99), "knows of server 99")
    verdict(not has_asked, f"it asked: {has_asked}")

group.with_archive()
group.enroll("van")
assert group.report("van", ["first"])
group.await_archived()
print(group.must("recover"))

is_read = "first" in group.run("query", "van").stdout
has_warned = is_refused(group.run("revoke", "van"), "paused the archive")
verdict(
    not (is_read and has_warned),
    f"the archived report was read: {is_read}; revoke said that no backup has it: {has_warned}",
)
