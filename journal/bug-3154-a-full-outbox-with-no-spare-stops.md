# Bug 3154: a full outbox with no spare stopped if a sector died

Status: fixed. What is left of bugs 3182 and 3184 is [a limit](#what-is-a-limit). It lost nothing, and each ack gave `WRENFIELD_FLASH_FAILED`.

[The last checkpoint is never erased](unknown-is-not-gone.md). So if the other's sector dies while all the rest hold reports, the outbox has only the room that is left in one sector. Release 0.3.0 wrote over it, and risked bug 3007.

It was known of four sectors. An outbox that an earlier release filled has no spare either, until it has delivered. A tester took 1,700 lives from earlier releases' C libraries to this one, and two stopped so. Both had five sectors, and had yet to deliver a report.

**The fix.** Such an outbox is *cramped*, and sends with its position in RAM until acks have freed a sector. That it is cramped can be read from the flash, so a boot knows that any report may have been sent. If it has no position it assumes the session's start, and the hash says how many were saved. A session that began elsewhere renumbers it.

| Option | Why not |
|---|---|
| Let every failed checkpoint go on in RAM | A boot could not tell, and would take a welcome's position and repeat reports in silence. Urgent reports also rely on a checkpoint being durable |
| Give up a destroyed report in RAM too | After a boot the hole would be back, and the group's count would be out by one. So that second fault still stops it, with an error at each ack |

The first try renumbered after a reboot, since a boot took the reports of the last one for unsent.

**Room.** The hard-float example overflowed its 128 KiB by 104 bytes. Compiling the vehicle crate alone for least size made that 2,056. Compiling the C library so as well saved 11 KB, but overflowed the stack. Less inlining made the room.

**Tests.** `a_full_flash_with_no_room_for_a_checkpoint_delivers_once_though_it_reboots` and `a_power_cut_as_it_makes_room_loses_no_report_and_repeats_none_in_silence`. They replace an expected failure that asked for 30 checkpoints with no ack between, which only erasing the last could give.

## A second tester's verdict

**The old test was wrong,** as it asked for what bug 3007 forbids. **The replacements were not as strict as they claimed.** The power cuts stopped at byte 14,000, and the sector is freed after byte 37,000, so none met that erasure. They now cover the whole delivery. That, urgent reports and new seeds found four faults.

| Bug | What happened | Outcome |
|---|---|---|
| 3180 | After an urgent report and a boot, it took its sent reports for unsent. It was renumbered, and repeated up to 32 | Fixed. `nor_does_an_urgent_report_make_it_repeat_any` |
| 3181 | With no position stored, a cut between the erasure and the checkpoint left two sectors free. So it did not seem cramped, and repeated 16 reports with no renumbering | Now renumbered, since a boot also doubts a flash that lacks its front. The repeat remains, and the 16 saved reports that were erased are counted as lost |
| 3182 | A cut within that erasure leaves a torn report. It is renumbered, repeats those before that, and stops as it did before the fix | It no longer stops. The repeat is a limit |
| 3184 | That reports pushed after a boot were sent is known only in RAM. If one then decays, the next boot may not count across it, so it is renumbered and repeats the rest | A limit. To count across it could erase unsaved reports |

Bug 3184 was the one failure among the random lives of seeds 700,000 to 701,999, with every mix of faults. There a spell of refused writes had made four sound sectors cramped.

By reading, and untested: bug 3181 can still be silent if one ack frees two sectors and the later is erased. That takes five sectors or more, filled by an earlier release that never stored a position.

## What is a limit

**It no longer stops.** A cramped outbox gives up a destroyed report in RAM too. The objection above was that a boot's count would be out by one. That can only repeat a report, and [every release by count](bug-3155-a-silent-chip-believes-a-clones-count.md) is now told of.

**A spell of refused writes no longer cramps sound sectors.** With four sectors, power cuts and such spells renumbered 6 of 2,000 random lives. A sector that reads as erased is now taken for dead only after 64 tries, and none is renumbered. One that will not erase is dead at once.

**The repeats cannot be ended.** With one working sector for checkpoints, nothing can be stored without erasing the last. So two pasts leave the same flash and the same count at the group.
In one, these reports were sent, and one then decayed or was torn. In the other, the group has newer ones that were wiped, and these were never sent. To erase them could lose them, and to wait stops the vehicle for good. So it sends them again, and says so by a renumbering.

| Option | Why not |
|---|---|
| Refuse four sectors, or let them hold one sector of reports | Five with two dead are just as cramped, and so is what an earlier release filled. It would halve, or take away, the room for alarms of firmware that followed the guide of 0.3.0 |
| Keep the last room for the checkpoints that delivery needs | A torn write uses it up too |

The tests are `a_power_cut_as_it_makes_room_does_not_stop_it_and_loses_no_report_and_repeats_none_in_silence` and `a_report_that_decays_once_it_is_saved_has_others_repeated_only_with_a_renumbering`.
