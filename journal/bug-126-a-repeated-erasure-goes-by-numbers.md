# Bug 126: a repeated erasure does not say which reports were meant

Status: open.

A vehicle is erased at 10 reports, and saves 20 more, which are archived. The group goes back to a copy from before the erasure. It repeats the erasure, and purges those 20 from the lost history's objects too, though nobody erased them. If the group then goes to a later copy, it cannot read them ([bug 138](bug-138-nothing-vouches-for-a-mended-object.md)).

An erasure has only a sequence number, and each history gives those to other reports. So a purge takes all that a stray has of the vehicle, which is right for a new erasure and too much for a repeated one. Two more cases follow from the code, and have not been run. An erasure that is made between two restores is repeated by its number, which may be too low for the second copy. And a third restore, from a copy of a history that the second had left, may repeat a number that is too high.

No fix has been built. An erasure should carry the date on which it was first asked for, through every repetition, and take in any history the reports that were received before it. A new erasure must then count even if it has the same number as a repeated one. That changes the log's entries, checkpoints and the API.

`repeated_erasure_goes_by_numbers.py` shows it, and is expected to fail.
