# A second look at access and commands

Someone who wrote none of it tested [issuers, expiry and passphrases](issuers-expiry-and-passphrases.md), [the audit log](the-audit-log.md), [gateways' commands](gateways-carry-commands.md), [`failed`](a-command-can-fail.md) and [rollouts](a-rollout-fits.md) against their guides.

## What was wrong

| Bug | What happened | Now | Test, which failed before |
|---|---|---|---|
| 3540 | A bare `wrenfield server` recorded no read and no refused connection | It writes beside its configuration | `access/bare_server_audits_every_call.py` |
| 3541 | At its first start the bridge took a server's word for the root, and checked no signature. A server could give the true root, which is all that an operator was told to compare, with a successor of its own. That key could vouch for any sender | A gateway's credentials have the root's statement. Without one, the server's must be signed by the root that is printed | `gateways/bridge_is_told_a_false_root.py` |
| 3542 | Totals gave 10 for a rollout to 20 vehicles at `--rate 10`, and said nothing. Only a call with 8 vehicles of a shard was counted once it was forgotten | A shard counts letters by id, whatever calls brought them. `command totals` says how many it found | `mailboxes/totals_of_a_slow_rollout.py` |
| 3543 | Totals gave 197 of 200. They lacked the letters that a parent forgot after it had closed, and before its child had copied them | It forgets nothing until that child is open | `totals_count_the_letters_that_grow_old_while_their_shard_is_splitting`, in simulation |
| 3545 | A reader's `POST /v1/commands/status` and a gateway's relays took the audit log's room for changes, at up to 19 kB a line, so reads could hide a change while the disk was stuck | They count as reads | Found by reading. Its unit test is of the new rule only |

[Bug 3544](bug-3544-cancels-use-up-the-reserve.md) is open. Totals can still be short for a command that fewer than 8 mailboxes of a shard had, or after 1,024 later rollouts.
To count every forgotten letter would log twice as much for ordinary commands, and their counts would push out those of rollouts. So the command, the guide and the OpenAPI file say so.

## The audit log of a bare server

Whoever reads that every call is recorded will not look for a flag, and will learn of it only when the record is needed.

| Default | Why not, or why |
|---|---|
| None, with a warning | The promise would still depend on a setting |
| Standard output | It fills a terminal, and under a unit it shares journald's limit with warnings |
| The data directory | Storage owns that folder and its space |
| **`server.audit.jsonl`, beside `server.toml`** | The server already writes in that folder if it can, and the files are bounded. If it cannot write there, it uses standard output |

The second kind of line, in the ordinary log, is gone. Servers that the lab starts now pay for the audit log, as users' do.

## What held

| Promise | How it was tried |
|---|---|
| A gateway sees and finishes only its own vehicles' commands. None is given after its receipt was confirmed, or after a cancel succeeded. They come in order, `failed` stays `failed`, and totals add up and never go back | `gateways/commands_under_faults.py` records every answer while servers are killed and paused and shards split. Three runs, of 60 to 90 s of faults, had 2,955 commands, 3,278 fetches, 570 totals and 11 splits. Its judge rejects six doctored records |
| The bridge publishes no finished command after a restore, and follows a new root | `gateways/delegates_through_a_roll_and_a_restore.py` |
| What an issuer gave survives a restore, and ends with the root that made the issuer | The same |
| `restore` refuses a locked key, and writes no plain one | The same |
| What an issuer gave ends when that expires or is revoked, even in an open feed | By hand |
| Without the passphrase, `remove` and `credential revoke` work as they do with the root key offline | By hand. `remove` warns, and a later `rekey --fresh` says that the server was not removed from here |
| Each call has one line, with hang-ups and malformed requests, and text stays text | 3540's test |

`Holder::of`, `may_issue` and the name constraints were read for a way to a wider role, region or life, and none was found. `--max-life` bounds what is left of a credential's life, so whoever has an issuer's key can sign now for later, until the issuer ends.
The audit's recorder still has no gateway. No run here had an unsafe recovery, or a restore under load.

## The authors' edits to existing tests

| Test | Verdict |
|---|---|
| Bug 3010's, in `mailboxes.rs` | As strict. The refusal that it held is gone by design. It now holds the warning at `send` and `release`, its absence for a vehicle with a key, and that only the vehicle's own gateway ends it |
| `scopes.rs` | As strict. An admin may now expire, so it refuses an admin a region instead, with the same cause |
| The test of roles, in `http/tests.rs` | As strict. It still compares whole lists, which gain only the three documented routes |
| `lib/mqtt.py` | As strict. It drains the broker's log, adds a function, and waits for a second subscription only with `--results`. The draining [broke another case](tests-edited-late-in-0.4.0.md), which has been mended |
| `flash_inbox_repeats_a_finished_command.py`, `previous_readers_go_on.py`, `every_call.py` | They only gain cases |
| `security_review.rs`, which is new | A later commit took the hostile name out of its test of the audit log, so only a unit test had such text. 3540's test sends it to a real server again |
