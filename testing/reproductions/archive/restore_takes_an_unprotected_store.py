"""`restore` gives its key to every new server, so it must refuse a store that this key could destroy, as `archive set` does.
`upgrade --finalise` must finish, and then fail for such a store. Each names a flag that lets it go on."""

import os

from group import is_refused, verdict
from restore_rig import Restored
from stores_rig import Fleet
from versioned_bucket import VersionedBucket

del os.environ["WRENFIELD_UNPROTECTED_STORE"]
store, group = VersionedBucket(), Fleet().found()
store.denied, group.lake = {"DELETE"}, store.url
group.must("archive", "set", store.url)
group.enroll("van")
group.must("revoke", "van")
group.must("upgrade", "--finalise")

store.denied, taken = set(), []
if not is_refused(group.run("upgrade", "--finalise"), "has s3:DeleteObjectVersion"):
    taken.append("upgrade")
group.kill(*group.servers)
if not is_refused(Restored(group).said, "has s3:DeleteObjectVersion"):
    taken.append("restore")
os.mkdir(folder := f"{group.root}/folder")
if not is_refused(
    group.restore("--to", folder, "--store-is-lost", "--revoked", "/dev/null"), "a folder keeps"
):
    taken.append("restore --to")
if not taken:
    assert not (said := Restored(group, "--unprotected", "--rehearse", "--trust-clock").said).returncode, said
    store.denied = {"DELETE"}
    assert not (said := Restored(group, "--trust-clock").said).returncode, said
verdict(taken, f"an unprotected store was taken by {taken}")
