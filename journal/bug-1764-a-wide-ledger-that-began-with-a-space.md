# Bug 1764: a wide ledger whose first line was a space passed for empty

Status: fixed. Found by a tester of [bug 1591](bug-1591-a-wide-ledger-passed-for-empty.md)'s fix, which caused it.

That fix took a line for wide text if it had three paddings, and this one has two. A crash leaves only one, so two are now enough. The same test has this case.
