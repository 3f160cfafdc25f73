# Bug 64: no purge ended after history was given up and the archive turned off

Status: fixed. Found by the review of 7bb62ac.

After `unsafe-recover --history` and `archive off`, `erase --now` waited for ever, and the logs kept the erased reports.

Segments that had been given up still counted as archived, and only a running archive could mark them purged.

An archived segment with no object left has nothing to write again, so a purge passes over it. A shard that lists no object needs no store to finish.

`purge_never_ends_without_archive.py` shows it.
