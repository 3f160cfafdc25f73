# Bug 126: a repeated erasure did not say which reports were meant

Status: fixed. Found by review of earlier fixes.

A vehicle was erased at 10 reports, and saved 20 more, which were archived. The group went back to a copy from before the erasure. It repeated the erasure, and purged those 20 from the lost history's objects too, though nobody had erased them. An erasure that was made between two restores was repeated by its number, and left 40 of the second copy's 50 reports. A third restore repeated a number that was too high, and erased 30 reports that were saved later.

An erasure had only a sequence number, and each history gives those to other reports.

It now keeps how it was first asked for, through every repetition and split (`Asked`, in `directory/src/history/erasures.rs`). That names the *stretch*, which is the history and its count of unsafe recoveries. A restore compares that with the stretch of its copies. An earlier erasure is in them already. One of the same stretch goes by its number, and a later one takes all that they have. So no clock decides what a group erases. In a stray, a repeated erasure takes the reports that were saved before it, by their positions, and a new one takes them all. A restore also repeats the erasure of a vehicle that its copies never knew, since strays may have its reports.

Each erasure takes about 20 more bytes in entries and checkpoints, and those formats and the frames' change. A restore may purge a closed shard once more, since a stray in its folder may have reports that it never counted. If a lost history's clocks were wrong, a repeated erasure may take too few or too many reports from another lost history's strays.

`repeated_erasure_goes_by_numbers.py` and `erasure_between_restores.py` show it, with and without a split.
