# Bug 2320: a forgotten site's prefix went to another site

Status: fixed. A tester of operators' tools named it as a lead, and a developer showed it while fixing [bug 2224](bug-2224-a-forgotten-site-came-back-with-its-revoked-vans.md).

An unsafe recovery forgot a site, and a different site was added next. That one got prefix 5, and its shard acknowledged the first site's van. It could have been in another region, whose store has none of the van's revocations. The first site then got prefix 6.

**Cause.** The control group gives out the next prefix that it knows to be unused. `add` never compared that with the confirmed claims in `authority/`.

**Fix.** Before it adds a shard to a group that has had an unsafe recovery, `add` reserves each prefix that the folder has confirmed and the group lacks. It first notes the site in `lost-prefixes.json`, so an interrupted `add` can be repeated.
From there on the site is treated as one that a restore in place has lost: only it gets that prefix back, and its vehicles are refused until then.
The control group takes a reservation only for a prefix under which no log serves, so a stale answer cannot reserve a live one. No format changes.

If the folder has no record, but the store has another log's backup under the new shard's id, the prefix is reserved for the site that is being added.
That gives the lost span and [the cut](bug-2270-a-purge-misses-a-forgotten-sites-objects.md), though the site may be a different one. With neither witness, nothing shows that the site existed.

| Option | Why not |
|---|---|
| Reserve in `unsafe-recover` | A group that an earlier release has recovered would never get it |
| List the old root again, and give it up | Its vehicles would all need new names |

**Cost.** An earlier release's leader refuses the reservation, so such a group gets no new shard until its servers are upgraded. `add` says so.

**Tests.** `histories/forgotten_site_keeps_its_prefix.py`, also with `unarchived` and `unrecorded`.
