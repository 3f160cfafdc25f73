# Bug 4101: `deltalake` 1.5.1 gave erased reports, and hid others

Status: fixed in the guide, since the fault is the reader's. A tester of other projects' programs found it.

With a deletion vector in the table, its `QueryBuilder` gave 1,200 erased reports and was short for 10 of 111 other vehicles, with no error. Versions 1.6.6, 1.7.0 and 1.8.0 were right.
The guide said that a reader either knows deletion vectors or refuses the table. It now gives the least version of each reader. A table cannot tell which version reads it, so no test holds this.
