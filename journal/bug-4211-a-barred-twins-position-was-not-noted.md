# Bug 4211: a position that was given to a barred process was not noted

Status: fixed. A tester of the core found it, in 7 of 400 sessions of a random walk.

While a vehicle was revoked, a twin's equal part was rightly `doubtful`. That answer gave it the position which the other process had, but came by a path that made no note. Afterwards both were told `saved` there, and one report was lost.

That path now makes the note. By reading, a new note could also drop one from before an absence in which others saved over 255 reports, so an earlier note now stays until the gateway has gone on from its stop.

The test is `gateways/position_given_to_a_barred_twin_is_not_noted.py`.
