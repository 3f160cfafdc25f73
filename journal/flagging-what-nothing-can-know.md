# Where nothing can know, the answer says so

**Problem.** In seven bugs, two worlds give the servers and the commands the very same inputs, and the right answer differs. Each entry proves that. We had taken it to mean that nothing could be done, so five of them gave a plain answer. But a program that cannot tell can still say that it cannot.

For each we asked what a refusal would cost in the honest world, which is by far the more common one.

| Bug | The honest twin | A refusal would | So it |
|---|---|---|---|
| [367](bug-367-undeclared-snapshots-were-not-flagged.md) | Any power cut | Hide each parked vehicle's reports, perhaps for good | Flags reads with `unconfirmed_after_ms` |
| [650](bug-650-every-clock-is-slow-at-a-restore.md) | Any restore | Fail every export for 30 days | Flags with `follows_loss_ms`, as it did |
| [1113](bug-1113-a-lost-span-was-missed-after-the-clocks-stepped-back.md) | Any unsafe recovery | Do the same | Flags likewise, for 30 days on either side |
| [1720](bug-1720-the-founding-counts-as-a-lost-span.md) | A return to snapshots | Cost one `--since` | Refuses, as it did |
| [885](bug-885-bootstrap-never-saw-an-earlier-rival.md), [1061](bug-1061-an-old-group-runs-on-without-its-store.md) | A first restore | Cost nothing, since `restore` already asks | Refuses until the operator agrees to a question that names both |
| [887](bug-887-the-root-key-took-vehicles-back.md) | A cure in a group with no store | Hold up the cure, and break each script that makes one | Warns |
| [1570](bug-1570-an-old-authority-founded-wiped-servers.md) | Every first `bootstrap` | Break every installation | Says that the group begins empty |

**Options that lost.**

- To set `perhaps_incomplete` after a blackout. It would then stand on most of a fleet after each power cut, and readers would learn to ignore the flag that means a known loss.
- A new flag, such as `--no-other-restore`, that each restore must give. Every script would gain it once and keep it, so it would say no more than `--yes` does.
- To refuse a `bootstrap` from a folder that is a copy, as servers tell by `origin`. People rightly move `authority/` to another machine before they bootstrap, and a snapshot would still pass.

**What a flag cannot do.** The two warnings come from commands that go on. Some readers and firmware of 0.1.0 [had no flag for a blackout](bug-3163-some-readers-had-no-flag-after-a-blackout.md) at first, and 1113's flag [did not reach far enough](bug-1113-a-lost-span-was-missed-after-the-clocks-stepped-back.md#how-far-the-flag-reaches).
