# Bug 1577: a vehicle that went back to 0.1.0 lost reports in its outbox

Status: fixed, in the end by [a later design](unknown-is-not-gone.md), which raised the outbox's version. The rest of this entry is from before that.

Today's `send` left three unacknowledged reports in its outbox, and 0.1.0's then ran. It said that damage had destroyed one, and exited 1. Given a new line as well, it cost two of the three.

**Cause.** Release 0.2.0 added a kind of record, for a report with its time, and did not raise the outbox's version. Release 0.1.0 takes such a record for damage.

**Fix.** A report is now a plain record, and its time follows in 8 bytes with a checksum of their own. Both releases search past those as they would past damage. They are fewer than a header, so neither takes a sector's last for a destroyed report. Flash that has 0.2.0's kind of record keeps to it, for the sake of [bug 2080](bug-2080-a-return-to-the-second-release-lost-times.md), and so still loses reports to 0.1.0.

| Other option | Why not |
|---|---|
| Raise the version now | Both releases know just one version. So 0.2.0 would refuse the outbox too, and a tracker that fell back to it would stop reporting |
| Keep the time in a whole record of its own | It takes 24 bytes |
| [Write each dated report a second time](bug-1577-write-each-report-twice.patch), without its time | Built. `send` kept 10,035 of the longest lines, where it promises 20,000, and every tracker's flash would fill twice as soon |
| The new form in all flash | Built. It caused bugs 2080 and 2081 in every tracker that fell back to 0.2.0 |

**Cost.** A dated report takes 4 bytes more. Release 0.2.0 would send such reports without their times. A push that a power cut ends in its last 8 bytes leaves the report with no time.

**Tests.** `released/outbox_goes_back.py`, with either release, and the flash tests in `dates.rs`. With `--after-0.2.0` the first is expected to fail.
