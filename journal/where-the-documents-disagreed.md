# Where the documents disagreed

A review of release 0.2.0 found 25 contradictions, and some thirty promises that rewrites of the guides had dropped or weakened. This says how each was settled. It comes from reading the code and the audit's results, and nothing new was run for it.

## Contradictions

| Subject | Settled |
|---|---|
| An old key's 10 s count from when `rekey` returns; a server must hear from a peer before it decrypts; a shard may wait after reboots; a restore gives numbers out again (C1, C2, C4, C5) | These differ from the brief on purpose, and the README says so beside the five promises |
| "No server ever reuses a nonce", against the chances in the limits (C3) | The README now links to those |
| Six sites or seven survive any three neighbours (C6) | Seven |
| When the sink exits 1 (C7) | Also for a wrong topic, right or setting |
| What an admin, a reader and a revoked key may call (C8, C9) | The API's introduction now has the exceptions |
| Bytes go "within 30 days" (C10) | Unless the purge is held up, which `status` says |
| An erasure "cannot be undone", but a thief's can (C11) | No command undoes one. A copy of the bucket can |
| Only a hash erases a report (C12) | Except beside one that the vehicle's storage has lost |
| A paused store "is not changed" (C13) | Its history is not |
| `archive off` is refused, but the call is not (C14) | Both were right: the command checks, and the API's text says that the call does not |
| Who can hurry expiry (C15) | A stolen server can, which the README now says. The guide to upgrading has the other exception |
| Any three disks have all history (C16) | But for some snapshots' last batch |
| Flash from "another version" (C17) | Only a later one's is refused |
| `NotBackedUp` after 3 s or 30 (C18) | The API waits for 3, and the command for 30 |
| A batch's greatest `writer` (C19) | The date in seconds, and 60 more |
| Longer acks "one day" (C20) | They exist |
| A packet adds 38 bytes (C21) | It is also padded |
| Splitting for size (C22) | It begins with finalising |
| `revoke` is "for good" (C23) | Until the root key gives a new key |
| When retries are five minutes apart (C24) | Only the C header now gives that time |
| Two lists of what is broken (C25) | The audit now links to the README's |

## Promises that had left the guides

| Promises | Outcome |
|---|---|
| P27, P30, P31, P32, P38, P49, P84, P106, P126, P128, P131, P132, P134, P146, P150, P160, P172, P183, P201, P211 | They are back. The audit had gone on listing each, though it tries only part of some |
| P176, P178 | The tables of commands and alerts stay out. `--help` and the rules for Prometheus have the same facts |
| P115, P116, P117, P129, P197, and the clauses that only the audit had of P206, P207, P214, P226, P232, P233, P246 and P247 | They tell how something is done, or give a figure that nothing checks. The audit keeps them |
| P63, P69, P75, P145, P152, P182, P188, P212, P255, P377 | The earlier words were untrue, or the product had changed. Those that are bugs are in the README's known issues |
