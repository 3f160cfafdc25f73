# Commands, limits, gateways and urgent reports, tried from outside

## The problem

Only their authors had used these four. Someone who wrote none of them took the guides, drove real servers on loopback through the command line, HTTPS
and Mosquitto, recorded what each client sent and got, and judged that against the guides. The build was 0fdf40de.

Each run under faults had six servers in three sites, and 70 to 80 s of these in a shuffled order: killing a server, a site or all six; pausing two for 4 s;
emptying a disk; a split; `rekey`; and `rekey --fresh`. The load was light, a few hundred reports a second, and each run had one seed. Those scripts were not kept.
The scripts that show the bugs are in `testing/reproductions`.

## Bugs

| Bug | What happened | Cause | Script |
|---|---|---|---|
| 620 | A cancelled command was carried out, and an old setting overrode the newest, when each was sent again under its `--key` | A mailbox kept its last 32 ended commands. Replaced settings counted, so a parked vehicle's mailbox forgot keys though the vehicle had finished nothing. A vehicle cannot remember what it was never offered | `mailboxes/repeat_revives_a_cancelled_command.py` |
| 621 | `command send` exited 0 for a key whose command had been revoked, cancelled or had expired | A repeat counted as success in any state | None. The same command now exits 1 |
| 622 | Stopping the bridge with SIGTERM saved messages twice: 75 of 5,750 in ten stops | It closed a socket that had unread messages. That resets it, and the broker drops the acknowledgements that it has not read | `gateways/sigterm_repeats_messages.py` |
| 623 | Two bridges of one gateway put each other's messages in `--rejects`, as "no vehicle has that name": 10 of 20 | They had the same default client id, and so one session at the broker | `gateways/two_topics_share_a_session.py` |
| 624 | The bridge acknowledged a message that was never saved | The vehicle had had its own tracker meanwhile, whose one report had the same bytes, so the part looked like a repeat | `gateways/an_equal_report_is_taken_for_saved.py` |

All five are fixed. The four scripts said `BROKEN` before and `held` after, unchanged, and the first four runs below were repeated on a build with the fixes.
Only 622 showed in a run under faults, as 6 repeats in 15,079, and it needed no fault. The rest came from taking one sentence of a guide and looking for its edge.

Two edges remain, and the guides give both:

- A cancelled command's `--key` is forgotten once the command has expired, or the vehicle has finished 32 more. To send it again then makes a new command.
- The fix for 624 trades a loss for a repeat. If a vehicle goes to a tracker and back while a part's answer is lost, the repeated part gets `conflict` where it got `saved`, and the gateway saves it again.
  Giving the vehicle to the same gateway again, a new credential, a split and a restart do not cause that.

## What held

| Run | Record | Judged |
|---|---|---|
| Commands: jobs, settings, lives of 1 s, cancels and lists, with each `receive` killed every 1 to 6 s | 507 commands for 6 vehicles, 22 faults; 479 after the fixes | In order, none that was cancelled done, and one feed ended with every state and result right. One was handed over twice in a row, as a kill before `finish` allows |
| `/v1/batches`, with a third of the calls given up after 30 ms and repeated at any server | 23,625 reports, 23 faults; 21,943 after | Each saved once, in order, with the hash that the client worked out |
| The bridge, beside that, stopped twice | 15,079 messages; 15,313 after | None lost. After the fixes, none repeated |
| The bridge killed five times, and the broker restarted cleanly twice | 4,832 messages; 5,117 after | None lost, and first copies in order |
| A reader of 9 vehicles in 60, with an archive, beside a revoked reader and an expiring one | 24,698 reports, 18 faults, about 3,000 probes | A followed feed, a fresh feed, an export and the list each had just those vehicles' reports. No probe got what it should not, or a stale answer |
| Urgent, held and dated reports from `send` and the Python example. The link lost 10%, repeated 10%, delayed some by up to 3 s, and was down for 6 s in 19. Three senders were killed now and then | 23,476 reports of 12 vehicles, 21 faults | No gap or repeat, each kind in its order, and no `made_ms` after its arrival. Ordinary reports were dated up to 4.2 s late, or after a kill up to 0.7 s early. `newest` was within 1.7 s of the greatest `made_ms` |

On a calm group:

- Readers with a list, a region or both each made about 200 calls, over every path of the OpenAPI file, before and after a split. None showed another vehicle's name, session, report or result.
  The same search found them in 19 answers to a reader with no such limit. A region took in a later site, and a list outlasted a roll of the root.
- Expiry was right to 50 ms, on an open connection too. Ten calls at once by a workshop with a limit of three replaced three trackers.
- `passed`, `conflict`, `gap`, `fenced`, `not_given` and `revoked` each came when it should, and malformed batches saved nothing.
- CSV files as spreadsheets save them, 82 forms for `credential issue` and for `command send` and 21 for a workshop, gave the same result or a refusal.

## A wrong guess

A reader seemed to be answered after its expiry. The judge had taken `--expires 25s` to the millisecond, and the command rounds a span up to a whole second.
With a time in place of the span, the same run had no late answer. The guide now says so.

## Not tried

The Kafka sink, the C library, restores, upgrades, a gateway's quota, a broker that crashes, workshops under faults, stolen servers, wrong clocks, heavy load,
the two round trips of an urgent report, and the bytes that holding saves.
