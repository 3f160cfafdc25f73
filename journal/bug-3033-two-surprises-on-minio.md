# Bugs 3033 and 3034: two surprises on MinIO

Status: fixed. Found by a review, and both checked again on a real MinIO with versioning.

MinIO lists a folder for as long as its objects have earlier versions. The table's keeper passed over a group with no marker and no *folder* of backups, so it failed on a deleted group for a week. It now asks whether there is a backup.

There `s3:DeleteObject` also deletes versions, unless that is denied. `archive set` was right to refuse the key that the guide described, but neither said what to change. Both now do.
