# Bug 2246: a power cut in an alarm's ack kept the alarm the newest

Status: fixed. Found by a tester of vehicles.

An ordinary report followed an urgent one in the same second. The power failed while the urgent one's ack was being stored, and `--newest` then gave the alarm.

The note that says "saved" is a whole position. It replaced the note that had the count of newer reports, so a boot that found it took them all for older.

Release 0.2.0 reads that note, so it cannot change. The count is now stored just before it, in the urgent outbox's unused place for a handshake key, with the position's hash. A saved key is verified before use, so this is harmless if the flash later serves as an ordinary outbox.

It costs one more checkpoint for each urgent report. At first it was stored only if others had followed, which was [bug 2381](bug-2381-other-wrong-counts-pointed-past-newer-reports.md).

The test is `a_power_cut_in_an_urgent_reports_ack_leaves_the_newest_of_its_second_the_newest`.
