# Bug 425: the judge could take two welcomes for a range of nonces that was granted twice

Status: fixed.

**Found** by reading the checks for what grows with the fleet. No run had met it.

**Cause.** The start of a welcome's ephemeral key stands for its nonce. The judge also read its first six bytes as a range, whose counts must be one run. Among the
27.5 million welcomes of `target.toml`, 1.3 pairs would be expected to share 48 random bits, so about seven runs in ten would have failed falsely.

**Fix.** The record says which datagrams are welcomes. They must still differ from each other, and only acks are checked as ranges. A welcome is no longer compared with
acks, with which it shares no key. Earlier records still open.

**Test.** `welcomes_keys_may_begin_alike_but_not_be_the_same` fails if welcomes are checked as ranges.
