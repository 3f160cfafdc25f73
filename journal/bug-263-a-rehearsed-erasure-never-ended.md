# Bug 263: a rehearsed erasure of a lost site's vehicle never ended

Status: fixed.

Found by a tester of the fix of bug 217.

A site was added after the cold copy. In a rehearsal from that copy, `erase` of one of its vehicles had not ended after 45 s.
Such a vehicle's reports are only in the archive, so the command waits for their purge, and a rehearsal changes nothing there. It now fails at once, and says why.

The same tester saw `recover` insist, after the restore, that the lost site's server answer. That is no bug. The folder has the server in service, a directory that lacks it could be a thief's, and
silence removes nobody. The error says to name the server, which works, and the guide now says so too.

`histories/rehearsed_erasure_of_a_lost_site_hangs.py` was broken before the fix, and holds after it. It also follows the advice of both errors.
