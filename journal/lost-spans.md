# Lost spans

A restore loses reports whose number and dates nobody knows. A read by date must then be refused, and never answered short. Two cases were answered short, both on real processes.

- [Bug 341](bug-341-clocks-that-are-set-back-end-a-lost-span-early.md): clocks that were set back shortened the span that a restore from the archive had lost, in two runs of two.
- Bug 360: a correct `restore --in-place` recorded no span at all. A read by date of two acknowledged, lost reports gave nothing, and exit status 0.

## Where a span ends

| Rule | Outcome |
|---|---|
| At the date of the restore | Short answers if that clock is slow: bug 278 |
| At the earliest date of any later entry | Short answers after any spell of slow clocks: [bug 330](bug-330-a-later-slow-clock-shortens-a-lost-span.md) |
| At the first entry, unless the clocks step back into the span | Bug 341. Clocks that go wrong leave the same entries as fast ones being mended |
| **At the first entry, for good** | Fast clocks cost refusals up to their date, and never an answer |

The earlier rules all tried to spare readers those refusals, because a query had no way past one. `query --skip-lost` is that way. It goes on by sequence number, and filters by date itself, so it reads more than a query by date would.

The rule changes how an entry is applied, so it begins with group version 2.

## The span of a restore in place

We could have had the restoration's entry add a lost flush, as a restore from the archive does. That would change how entries are applied, would stop readers by cursor too, and would do nothing for groups that release 0.1.0 had restored.

The span instead follows from what each shard already has: its calendar's blackouts, and the position of its last restoration. Only a later restoration, which replaces that position, stores it.

The last blackout is not enough. Snapshots may serve, stop and start again before anyone restores them, and nothing says which blackout was the return. So all before the restore count.
The cost is a needless refusal for dates in an honest blackout. A rehearsal that later becomes the real group loses all the time for which it was one.

Nothing can refuse lost reports that are dated beyond every clock at the restore.

The tests are in `lost_spans.rs`, both in the simulation and among the tests of real processes.
