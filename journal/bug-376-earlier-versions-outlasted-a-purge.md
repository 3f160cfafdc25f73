# Bug 376: earlier versions of objects outlasted a purge

Status: fixed.

The guide suggests a bucket with versioning. There a deletion only hides an object, so `erase --now` said that the bytes were gone while anyone with the right to read versions could get them.

A purge's last sweep now lists the shard's versions, and deletes those that may have erased reports. The other holders confirm it, as they do the rest.
It comes last, once the present objects are sound, because an earlier version is what an operator mends a damaged one from. A version of an object that the shard still lists is kept.

| Option | Why not |
|---|---|
| Wait for the bucket's lifecycle rule | It runs once a day at best, and there may be none. It does serve if the keys may only list versions |
| Delete the version with every object | Versioning would then no longer undo our own mistakes, or a wrong `retain` |
| Take a refused listing to mean no versioning | That guesses. The purge waits, and names the permission |
| Signed URLs | Tried first. The drill's store takes a signature only in a header, so purges there never ended. A bucket's policy may demand the same |
| Amazon's SDK | A second S3 client for two requests. `object_store` signs them and makes the client, and we parse one answer |

The simulated store has no versions, so the simulation does not check this. `archive/earlier_versions_outlast_a_purge.py` does, with a stand-in that refuses at first, and was broken before the fix.
`a_purge_deletes_earlier_versions_from_a_real_s3_server` runs on SeaweedFS. Amazon's own S3 was not tried.
