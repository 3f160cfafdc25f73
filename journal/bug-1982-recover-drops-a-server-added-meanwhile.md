# Bug 1982: `recover` dropped a server that was added while it ran

Status: fixed. Known from reading, and then shown on real servers.

`recover` was suspended between its survey and its order, and a server was added from another folder. Both commands exited 0. `status` then said `healthy` without the new server, which called itself cut off and acknowledged nothing. No report was lost.

**Cause.** The order replaces the layout, and a question could make its survey minutes old. Nothing compared the two, since [a thief could fail that check for ever](survey-plan-order.md).

**Fix.** The order lists every server that its survey heard of, and one that has another in service refuses it. The refusal names that server, and asks for its `--plan`.
The command makes the same check at every server just before the order. Without that, one that had yet to hear of the addition would take the order and pass it on, as would any before group version 3.
A thief who keeps adding servers is passed with `--despite-additions`. `--yes` does not do that, since scripts give it for other questions.

An addition can still cross the order itself. If any server has it as the order arrives, the command fails and names it, and the repeat with `--plan` takes it back.
Until an upgrade is finalised only the command checks, so an addition in the time of that one call is not named.

| Option | Why it lost |
|---|---|
| Keep the servers that the order does not know | A thief's would be given the new secret |
| Only survey again | It leaves the time of one call on every version, as in [bug 820](bug-820-a-roll-believed-one-stale-server.md) |

**Cost.** One more call to each server, and a repeat of the command after an addition.

**Tests.** `commands/recover_drops_a_server_added_meanwhile.py`, also with `released` and `despite`, and `recover_drops_no_server_that_was_added_after_its_survey_unless_it_is_told_to` for the servers' check.
