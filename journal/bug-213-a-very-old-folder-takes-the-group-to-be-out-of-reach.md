# Bug 213: a very old folder took the group to be out of reach

Status: fixed.

Found by the developer of the fix of bug 195.

A folder trusts its own root and that root's successor. After two whole replacements of the root, the servers' certificates are from neither, so a copy from before both cannot tell them from another group's.
`survey::look` took the group to be out of reach, and the commands that can do without it skipped their checks. `credential issue` then succeeded with a key that was refused, and wrote it over any that `--out` named.

`credential issue`, `enroll` and `root roll` now stop if no server answers and any shows a certificate from a root that they do not know. The error says to repeat each roll on the folder, and a roll goes on if `--next` names a key that exists.
The last of those rolls used to ask for a `root retire`, which the folder could not run. It now asks, and goes on, if the group is under a later root than the folder.

That also stops an operator whose old addresses have gone to another group. They can give `--api`, with an address of their own or one where nothing listens. With the group out of reach, these commands try each server once more, which takes up to 2 s.

`commands/folder_that_knows_no_root_of_the_servers.py`, in `testing/reproductions`, shows it, and takes both ways on.
