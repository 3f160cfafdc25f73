# Bug 313: an erasure missed a region that a restore had lost

Status: fixed. Found by a tester of the operator's commands. It is [bug 254](bug-254-an-erasure-was-forgotten-when-its-site-was-added-again.md) by another road.

A group went back to a cold copy from before its second region. `erase --now` of that region's van said that its bytes were gone. The region was added again, and its store was set. All 10 reports stayed there, and `status` was healthy.

The first region's root had taken the erasure, since it searched every store that was set. A site that is added again looks for such erasures only in its own region's backups, as it has no way into another's store.

A restore now signs a second reservation for each lost prefix, with a hash of its site's region. No root takes the erasure while that region has none, and `erase` says to add the region again.
The servers decide that, so it holds over HTTPS too, and for the erasures that a restore repeats.

The cost is that such a vehicle cannot be erased until its region is back. No format changes.
A prefix that only `--skip-prefixes` reserves has no known site or region. It is never given out again, and the roots of the present regions take its erasures as before.

`histories/erasure_misses_a_lost_region.py` shows it.
