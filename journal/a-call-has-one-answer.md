# A call has one answer

**Problem (bugs [4022](bug-4022-a-claim-fenced-itself.md), [4023](bug-4023-a-late-copy-had-a-report-saved-twice.md) and [4024](bug-4024-a-refusal-was-false.md)).** A server sends a call again after 350 ms, and a leader judged each copy afresh. The caller got whichever answer came first, which another copy could make untrue.
[Bug 177](bug-177-a-late-command-undid-a-later-one.md) had given permits to a list of calls, and newer calls were not on it.

None of these was timed. The options were weighed by reading.

| Option | Why not, or why |
|---|---|
| A server that has sent a call twice turns each refusal into `try_again` | While commits take over 350 ms it sends every call twice. A gateway would then never hear `gap`, `fenced` or `not_given`. And a second copy of a claim would still fence the first |
| The leader remembers its reply for some seconds | A copy can be later than that, or reach the next leader |
| A permit for each batch | It is sound, but each batch would cross to the leader twice |
| **A permit, which a server's batches share for a second** | A permit names only a term and a time, so it need not belong to one call. A busy gateway pays for one round trip a second, at each server and shard |

Each kind of call now chooses in `requests/copies.rs`, in a match with no default. Sends, cancels and gateways' fetches take a permit of their own.

A permit does not outlast its leader. So a call that needed a second one may have been carried out under the first, and only then does its server say `try_again` in place of a refusal.
A leader gives a remembered reply even under a permit that has run out, so a slow commit needs no second one.

**The price.** A send, a cancel and a fetch take one more round trip between servers, with no commit. So does a batch that comes over a second after the last permit, and its bytes then cross twice. A leader keeps each reply for 3.5 to 4.4 s.
No format changes. While a server of 0.4.0 takes the call or leads the shard, the old behaviour remains.

**In the storms.** `--gateways` adds a gateway whose reports are all alike, with chosen and issued numbers and a rival that claims. Its judge knows where each session may stand after any answer. Those storms draw more lagging links, slow disks and steps of the clocks.
