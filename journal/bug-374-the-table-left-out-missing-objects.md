# Bug 374: the table left out missing objects

Status: fixed.

If an object was missing or damaged when the keeper came to add it, the keeper committed the rest and logged a warning. Analysts do not see that log, so their answers were short. Reports that had been given up left no sign either.

| Option | Outcome |
|---|---|
| Hold back only that prefix | The other prefixes go on, so `max(received_ms)` looks fresh while yesterday's count is short |
| Commit nothing at all | The table's hold would then stop every shard's purge and expiry, and after a restore it would go on giving the lost history, which was [bug 237](bug-237-a-missing-object-kept-the-table-on-a-lost-history.md) |
| List the missing object, always | No answer is short, but a file without statistics fails every query, even one about last year |
| **Take no later flush in any shard, and still make the changes that cannot wait** | It won. Only an object that such a change needs is listed unread |

So a round now makes one commit, where it made one for each prefix, and a keeper that is killed sooner adds no reports. What is lost for good is in a third table, `gaps`. Two Delta tables cannot share a commit,
so a gap is added before its reports are removed, and removed after they are back.

`answers/table_leaves_out_a_missing_object.py` was broken before the fix, and holds after it. The cases of bugs 237 and 267 had expected the object to be left out. They now require it to be listed.
