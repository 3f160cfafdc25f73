# Bug 848: a repeat of a `send` that failed saved its lines twice

Status: fixed. Found by a tester of known limits.

A `send` that gives up keeps its lines in the outbox. A user or a script that repeated the command had them saved twice.

This entry once said that no fix is possible, since `echo "door open" | wrenfield send van` in a tunnel, twice, is the same two commands whether the door opened once or twice. That shows only that `send` cannot guess. It can refuse, and let the caller say.

| Option | Why not, or why |
|---|---|
| Skip input that equals what the failed run took | It loses the second "door open", with exit 0. That is bug 840 again |
| Only a `--key` | It helps only callers that give one |
| Refuse only while the failed run's lines still wait | Any other run delivers them, and the repeat after that is saved twice |
| Compare only the first line | Every file with one header would be refused |
| Compare all the lines that were taken | A live stream would be held back for as long as it matched, and the note would have no bound |
| **A key, and without one a refusal if the first 32 lines match** | `--resume` and `--new` are the ways on. A script that sends equal lines out of coverage must now give `--new` |

**How much a killed run took.** A count in a file of its own would need two more syncs for each push, and would still be wrong between them. The outbox already stores a serial with each report. So a run notes the serials once, before its first push, and the next run subtracts. Urgent lines overtake others, so there is a count for each outbox.

**The price.** A run writes and syncs one small file for each of its first 32 lines that comes by itself. After a kill, a key's input is checked only as far as that note. Beyond it, the key is the caller's word.

**Bug 3122.** The refusal advised a key, and a repeat that was given one was then taken as new. A new key is now screened against the failed runs that had none.

**Bug 3123.** An outbox spends a serial on a push that fails. So after a full disk the repeat passed over a line that was never stored, and exited 0. To leave the count to the next run is not enough, since delivering gives that serial up as lost, which keeps it counted. A run now files the count without that line before it delivers any more, and stops if it cannot. A run that cannot file its predecessor still delivers.

**Bug 3003** was beside it. `send` looked its group's name up before it opened the outbox, so with no DNS it kept nothing. The look-up now has its own thread, since one try can block for many seconds, and the client begins with no address.

**Tests.** `gateways/repeat_passes_over_a_line_that_the_disk_refused.py`, `gateways/repeat_of_a_failed_send_saves_lines_twice.py`, `commands::send_keeps_its_lines_with_no_dns_and_saves_a_repeat_of_them_once`, and those in `send/repeats.rs`.
