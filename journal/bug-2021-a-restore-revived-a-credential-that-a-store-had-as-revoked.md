# Bug 2021: a restore revived a credential that a store had as revoked

Status: fixed. Found by a tester of restores.

An unsafe recovery forgot a store whose backups had a reader as revoked. A restore from that store and the next served the reader.

**Cause.** [Bug 1643](bug-1643-a-restore-ignored-a-lost-historys-endings.md)'s fix took only vehicles' endings from a backup that a later one outranks, and dropped its record of the group.

**Fix.** That record is now merged like any other source's. That also keeps its blocked names, left stores and steps of the clocks, which have no test of their own.

**Test.** `histories/forgotten_store_has_a_revoked_reader.py`.
