# Bug 146: an enroller went on enrolling after its name was revoked

Status: fixed. Found by review of the fixes of bugs 72 to 95.

Two copies of the authority had each issued an enroller named `factory`. `credential revoke factory`, beside the copy that knew only the lesser key, said `revoked`. The other key went on enrolling vehicles.

Since [bug 120](bug-120-one-enroller-displaced-another-of-its-name.md), the group keeps a record for each key of an enroller. The list of ended keys took whichever of them came last, and not the one in force.

It now takes the one in force, so revoking either key ends both, and `credential list` says so.

`revoking_either_key_of_an_enrollers_name_ends_both` shows it.
