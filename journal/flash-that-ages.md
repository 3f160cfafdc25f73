# Flash that ages

**The problem.** The flash outbox survived a power cut at any byte, but it took any record that failed its checksum for the end of what had been written.
A review of `40f9010`, on the real C library, found what that costs:

| Fault | Then | Now, in `firmware/check` |
|---|---|---|
| One flipped bit in a sector's first record, or one misread at boot | 35 of 2,000 reports remained, and nobody was told | 2,000 of 2,000, and a count of corrections |
| One flipped bit in a superseded checkpoint | 0 of 300 | 2,000 of 2,000 |
| One misread while a write was verified | That push failed and was saved; the next succeeded and was erased unsent | 2,000 of 2,000, and no push fails |
| One stuck bit | Every later push failed | 2,000 of 2,000 |

The cause of all four was that a report's identity was its place among the records that could be read. Lose sight of one, and every later one changed its name.

## What we chose

These were weighed on paper, and only the last column was built.

| Question | Rejected | Chosen |
|---|---|---|
| How is a report named? | By its place | Each record carries a serial, and a header with its own checksum, so the next can be found past any damage |
| What does one wrong bit cost? | That report, which was allowed. But one in a checkpoint or a length then needs a rule of its own | Nothing. A 64-bit CRC also locates one wrong bit. A record costs 20 bytes, where it cost 6 |
| What is sent for a report that is destroyed? | A placeholder, which every reader of the history would have to know. Nothing, which leaves a gap in the numbers | Later reports move up |
| When may they move up? | At once. But a packet with the lost report may be saved already, or on its way, and the next report would be taken for its duplicate | After a handshake and an empty packet, whose position is final. If the group has the report, it is no loss |
| How is the file outbox made as safe? | Its own format, mended. It dropped a damaged last record without notice, and let the others move up at once | It is the flash outbox over a file. There is one format to get right |

No hash can be taken across a destroyed report, so an opening position beyond one is believed by its count. That is wrong only if the storage was also
rolled back or cloned.

## A misread looks like erased flash

The first version of this design read everything until two reads agreed, and erased any sector in which it then found no report to keep. That survives any one misread.
But a serial flash chip that is asleep, or short of power, gives all ones for as long as that lasts, and two such reads agree. So absence is no longer evidence:

- The sectors from the front to the head are never erased, whatever they seem to hold.
- A boot scans until two whole scans agree, and flash that seemed blank is looked at again before the first write.
- Reports are given up only after a checkpoint has been written and read back, which shows that the chip answers.

We first allowed five scans, reasoning that one spell could spoil two. The test found a spell that spoilt three, since a scan of what seems blank takes another number of reads.

## The tests

Each of a flipped bit, a misread and a stuck bit is tried at every byte of a used chip, which must then work for another lap of its ring. Every single read is made to give
all ones, and all zeros. Spells of six lengths start at every third read. The power is cut at every byte, alone and with a flipped bit. Damage that cannot be
corrected is followed through a vehicle to the group, with packets delayed and the power cut while the report is given up.

Six safeguards were then removed one at a time, the three above among them, and a test failed each time.

The Cortex-M4 example went from 60,700 bytes of flash to 73,700, together with the secure element and the rules for overload. Its RAM went from 15,540 to 15,340.

Opening a file outbox with room for a day of the longest reports reads all 19 MB several times, which took 1.5 s in a development build.

**Left out.** No real chip was used. A cell that a power cut left half programmed is modelled as steady. [The guide](../firmware/README.md#flash-that-ages) has the limits that remain.
