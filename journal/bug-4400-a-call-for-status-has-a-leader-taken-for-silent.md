# Bug 4400: a call for `status` has a running leader taken for silent

Status: open. It was found while fixing [bug 4010](bug-4010-a-running-leader-was-taken-for-silent.md). It costs only time.

A reply to `Status` does not count as a leader's answer, since any replica gives one. So a server that has asked a quiet shard only for that sends its next call to another replica. If that one is down, the call takes 350 ms longer.

**A fix was landed, and undone.** Commit 7688d849 had a leader's own status end the wait, if nothing else had been asked meanwhile. It passes this bug's test. But three simulated tests of overloads then failed:

| Test | Bound | With that fix |
|---|---|---|
| `a_short_stall_stays_short_if_copies_go_to_one_address_or_none_is_sent` | 500 ms | 725 ms |
| `a_slight_overload_of_a_link_takes_few_refusals_and_keeps_nobody_waiting_for_long` | Refusals of 25% | 29% |
| `a_backlog_is_no_slower_because_some_syncs_are_quick` | 5.25 s | 7 s |

We found no way in which it could slow an overload, and it probably only shifts the seeds' events. The first test passed on 2 seeds of 6 with the fix, and on 3 of 4 without it.
So that test holds by its seed either way, and a stall of 150 ms can cost a second with one address too, which belongs with bug 4001. The tests were left as they were. Land the fix again once they hold on any seed.

**Test.** `known_issue_4400_a_leader_that_answers_status_is_not_given_up_on`.
