# Bug 795: a backup names an object that the store lacks

Status: open, with no test in CI. **The cause is not known.** Found by storms 606117 and 607127 at `993dcc26`.

A shard's latest backup named an object that was not in the store, so a restore from the archive alone would then have lacked it. Neither object was a purge's, so this is not [bug 791](bug-791-a-sweep-outran-a-backup.md).
In the first storm, the store's only fault was that one server saw another store for 101 ms. The second had that fault too, among many. The judge of copies had found no report missing, but each storm stops at this assertion, so **we do not know whether the local copies would have gone next.**

## The sweep that found it

We ran 6,568 new storms at that commit, from about seed 600650, which is all that one 32-core machine had time for. Six failed.

| Seeds | What failed |
|---|---|
| 602440 | [Bug 792](bug-792-a-late-repair-outlasts-a-purge.md) |
| 604945 | Fresh reports waited 3 s in a flood, as in [bug 590](bug-590-fresh-reports-wait-in-some-floods.md). It was not traced |
| 605030 | [Bug 794](bug-794-a-former-holder-keeps-a-damaged-log.md) |
| 605559 | A vehicle still held 226 reports after the 15 s that it is allowed. It was not traced |
| 606117, 607127 | This bug |
