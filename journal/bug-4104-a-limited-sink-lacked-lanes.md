# Bug 4104: a limited reader's sink never had 12 lanes in its metrics

Status: fixed. A tester of connectors found it.

The guide's alert on fewer than 12 lanes never ended.

**The cause.** A lane's date is that of its hindmost shard, and it waited to hear from shards that its credentials do not reach, which it never reads.

**The fix.** It leaves those out.

**Test.** `answers/limited_readers_sink.py lanes`.
