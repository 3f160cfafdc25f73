# Bug 3293: two spells of misreads passed for new flash

Status: fixed for two spells and for three. Four are a limit. It is what [the survey](no-erasure-before-a-read.md) had left.

A chip was silent through a boot's first look, answered for as few as 48 reads, and fell silent again. That erased the checkpoint in the stake of four sectors, and the finished record of an inbox of 0.2.0.
It also did something that had not been foreseen. If the lull showed one flawless report, no stake was tested, and a second silent look opened the outbox as empty.

| Option | Outcome |
|---|---|
| Tell of it at the next boot | A power cut in a save leaves the same flash, so every such cut would be told as a loss |
| Spare a stake whose first bytes show a record | A torn first record would have a new chip refused for good, and a stuck line hides those bytes too |
| Refuse all junk | The library's own torn first writes are junk |
| **Survey and look three times** | Chosen. It refuses nothing new, and costs only flash that has no checkpoint some more reads |

This does not end the case, and no number of reads can. The chip must now hide every record from four looks, and read truly in each of the three surveys between them.

The tests are `nor_do_two_spells_in_one_boot` and `so_does_one_that_an_earlier_release_finished_whatever_the_misread`.
