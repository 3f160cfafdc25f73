# No erasure until the chip has shown that it reads

## The problem

Bugs [2045](bug-2045-misreads-from-a-boot-erased-the-outbox.md), [3152](bug-3152-a-misread-erases-an-old-inboxs-finished-record.md) and [3153](bug-3153-four-sectors-can-lose-their-latest-checkpoint.md) had one cause.
Flash that showed no record was tested by erasing a sector, and a chip that misreads may still erase. Each entry said that some sector must be staked, since only a write tells a blank chip from a silent one.
[The last design](unknown-is-not-gone.md) therefore kept records out of that sector, which could not help what earlier releases had stored, or four sectors.

A write is needed, but an erasure is not.

## The design

`flash/survey.rs` reads the whole range before the outbox or the inbox erases any of it. Every line of the bus must have been high. If there is much data, every line must have been low. A read must give the same when it is repeated in two parts.

Only a range that reads as wholly erased needs a write. That *probe* clears four bits of a sector's fourth byte. Every record of every release has them clear already, as the top of its serial. So on a silent chip it changes no cell that is in use, and on a blank one it shows.

The flash is then scanned again, and only then is a stake erased and read back as before. That second test is kept, since it also finds faults of writing.

**All zeros are refused.** They are what a dead data line gives, and what the header asks for after an ECC fault. No write can raise a bit, so nothing but an erasure tells that from flash that is full of zeros.
Chips come erased. Files and RAM do not, so both examples changed, and the changelog has the step.

## What lost

| Option | Why not |
|---|---|
| Refuse four sectors | It ends only bug 3153, and takes the alarms from firmware that followed the guide of 0.3.0 |
| Have the firmware name a scratch sector | Every program would have to change, and a wrong name loses reports |
| Probe with a unit of zeros | It destroys a sector's first checkpoint, which may be the only one |
| Refuse all junk | Junk that takes every line both ways is its own proof, and needs no write |
| Refuse any unsteady read | A power cut in the first erasure may leave weak cells, which would refuse a new chip for good. One such sector is allowed |
| Ask every line of a page to go low, however little is there | A torn first record would be refused for good |

## Wrong guesses

- Reports that read flawlessly were taken for proof, as before. Text reads flawlessly through a top bit that is stuck low, while the checkpoints do not. The boot then erased them in turn. That is bug 3261, which the new test of every misread found.
- The whole survey was then to be asked of such flash too. A few sectors of plain text do not take every line of a page low, so an outbox that had lost both checkpoints would have been refused. Flawless headers already show that no line is stuck high, so only the other half is asked.

## What is left

No number of reads can prove that the next one is true. A chip that hides every checkpoint from one scan, passes the survey, and hides them from the next scan still has its stake erased.
That took two spells in one boot, and [now takes four](bug-3293-two-spells-passed-for-new-flash.md). The stakes hold no reports of this release, and the earlier defences still tell of a loss there. `Misread::AroundSurveys` keeps their tests.

Flash with ECC may object to the probe's second write. That happens only while it misreads, and touches the first record of a stake, which is never a report.
