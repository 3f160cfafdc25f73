# Bug 795: the sweep took "no backup seen" as leave to delete

Status: fixed. Found by storms 606117 and 607127.

The latest backup named an object that the store lacked. The only fault was that one server saw another store for 101 ms.

**Cause.** The sweep listed the real store, read "no backup, no hold" from the other, and deleted from the real one.

**Fix.** A deletion needs a backup that was read (`backups::Needs`). A backup or a hold is absent only if two looks miss it, and a request between them sees
something that only the real store has. One spell elsewhere cannot cover both looks and spare that request. A look at the mark afterwards would not do, since the spell may end first.

**Cost.** A sweep that has garbage makes one more request. A shard with no backup deletes nothing until it has made one.

**Test.** `testing/reproductions/sources/sweep_after_an_empty_listing.py`.
