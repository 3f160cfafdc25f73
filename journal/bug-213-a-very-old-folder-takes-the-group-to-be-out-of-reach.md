# Bug 213: a very old folder takes the group to be out of reach

Status: open.

Found by the developer of the fix of bug 195.

A folder trusts its own root and that root's successor. After two whole replacements of the root, the servers' certificates are from neither, so a copy from before both cannot tell them from another group's.
`survey::look` takes the group to be out of reach, and the commands that can do without it skip their checks. `credential issue` then succeeds with a key that is refused, and writes it over any that `--out` names.

No fix has been tried. To stop at a certificate that is not trusted would also stop an operator whose old addresses have gone to another group. Repeat each roll on such a folder before you use it.

`commands/folder_that_knows_no_root_of_the_servers.py`, in `testing/reproductions`, shows it.
