# Bug 4047: fast clocks renewed a workshop's daily limit

Status: fixed. A tester who recorded clients under faults found it.

While three of five clocks were 25 hours fast, a workshop with a limit of 2 made 4 replacements in 8 s. By reading, fast clocks also ended the 90 days for which a full record keeps a thief's replacements.

**The cause.** Both compared dates.

**The fix.** A replacement counts if the clocks can have shown its date within the last day, [by the date or by running time](nothing-rests-on-a-date-alone.md). From group version 5, the entry that counts more says which dates those are, since replicas drop the others.
So a blackout no longer renews the limit. One that was made amid fast clocks counts for a day, and for another when its date really comes, unless any workshop has made a replacement in between.

**Test.** `access/fast_clocks_renew_a_workshops_limit.py`.
