# Bug 120: one enroller displaced another of its name

Status: fixed. Found by review of earlier fixes.

An enroller was issued from a backup of the authority's folder, away from the group, under a name that had been given out since. Once it was published, the first one's vehicles were refused.

The group kept one record for each name, and the greater key won. Vehicles are known by their enroller's key.

It now keeps a record for each key of an enroller, so `root roll` needs no rule of its own for this. The cost is that only the greater key can still enrol, and that revoking the name ends both.

`commands/two_enrollers_of_one_name.py` shows it.
