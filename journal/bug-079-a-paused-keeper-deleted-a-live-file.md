# Bug 79: a paused keeper deleted a live file of the table of vehicles

Status: fixed. Found by the review of 7bb62ac.

A keeper that was held up for longer than `--keep` deleted the file that its twin had just committed, and no later round put it back.

It took any old file that was not in the log, as it had read it, for litter.

A file is now named for the only version that can add it, and is litter only once that version has been made without it. No clock has a part in that. A keeper also writes a live file again if it is missing. Reading the code showed that a paused keeper could overwrite its twin's hold on archived objects in the same way, so it now looks at the log after writing a hold, and writes it again if there are new versions. Those checks cost one more request for each hold, and for each prefix whose backups have changed.

The tests in `table/src/vehicles.rs` and `table/src/reports.rs`, and `answers/paused_keeper_deletes_live_file.py`, show it.
