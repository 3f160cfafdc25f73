# Bug 884: an unsafe recovery revived a revoked credential

Status: fixed. Found by a tester of the ways back.

Two servers were down at a `credential revoke`, and the other three were then lost. Every backup had the record, but shards took only vehicles' records from them, so the reader was served again. Blocked names were lost in the same way.

A server that reads a backup now merges its signed records into its directory. The shard serves once two peers have them and 2 s have passed, and once the control group has blocked the names again.
`unsafe-recover` also publishes the ended credentials in its own folder first, which covers a group with no archive and the time before the store answers.

The test is `endings::a_revoked_credential_and_a_blocked_name_come_back_from_the_backups`.
