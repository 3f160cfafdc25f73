# Bug 2342: nothing purges or expires a forgotten site's objects

Status: open, but no longer silent. Found by a tester of operators' tools. It is what is left of [bug 2270](bug-2270-a-purge-misses-a-forgotten-sites-objects.md).

An unsafe recovery forgot a site, which was not added again. Its folder kept an erased report, and outlived `retain 10s`, while `status` was healthy. `erase --now` fails, and so claims nothing. To add the site again mends all of it.

**Cause.** `Directory::keepers_of` and `undone_shards` give a lost site's folders a keeper only after a restore in place. `finish_erasures_of` reads only an earlier history's backup.

**No fix has been built.** The lead is to let those three take a reserved prefix that has no root. By reading, that is not enough:

- Only an `add` of a shard reserves the prefix. Until then no server can tell that folder from a live site's that its directory lacks, and a wrong guess deletes live objects.
- A keeper that kept its quorum has no cut, and so records no erasure of a van that it never knew. [Bug 2222](bug-2222-a-purge-missed-a-forgotten-splits-folders.md)'s cure is only for closed roots.

**What was done.** The authority's folder has every added site's claim, so `status` names a forgotten one when it is run beside that folder. It cannot elsewhere, since no server knows of the site. That folder is often offline, so `unsafe-recover`, which needs it, says the same as it ends.

**Tests.** `histories/recovery_forgets_a_site.py said gone` holds. `histories/recovery_forgets_a_site.py purge gone` is expected to fail.
