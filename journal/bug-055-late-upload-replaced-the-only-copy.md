# Bug 55: a late or repeated upload replaced the only copy

Status: fixed. Found by the review of 7bb62ac.

A server's PUT was slow, the part was uploaded again and committed, and the local pieces were deleted. The slow PUT then arrived garbled, and the
reports were lost. After a restore, a purge could likewise write an object over itself.

An object was named for its bytes, so every upload of a part went to one name. The simulated store never garbled an overwrite, and never delivered a
request late.

Every upload now has a name of its own, which the sender draws and the manifest records. The client does not repeat a PUT by itself, and a backup's
rank is tried only once. Conditional writes were the other option. They lost because not every store has them, the library cannot complete a multipart
upload with one, and a rejected object would still have to be deleted and written again under the same name.

This changes the formats of entries, checkpoints and frames. A new leader sends again what the last had not committed, and those leftovers stay until
a sweep deletes them an hour later. After a restore or an unsafe recovery they stay until they expire or are purged. A server deletes its last
rejected upload of a part before it sends another. Bug 117 covers the copies that `restore` has the store make.

`late_upload_spoils_archived_object.py` and `purge_overwrites_only_copy.py` show it. The simulated store now garbles overwrites and has
`StoreFault::Late`, and storms use both. With one name for every upload, `an_upload_that_arrives_late_and_garbled_spoils_nothing_that_is_listed`
fails.
