# Bug 4022: while commits were slow, every claim of a gateway fenced itself

Status: fixed. A tester of the core found it, with syncs of 250 ms, and with round trips of 200 ms between sites.

A claim was answered with a number, and the first part under that was `fenced` by the next, which nobody had been given. The gateway saved nothing while `status` was healthy.
The server had sent the claim again after 350 ms, and the leader issued a number for each copy.

A batch now goes under a permit, so the leader judges one copy and gives the others the same reply. [A call has one answer](a-call-has-one-answer.md) has the options and the price.

The tests are the simulation's `gateways::slow_commits_have_no_claim_fence_itself_and_hide_no_refusal` and `a_late_copy_of_a_claim_fences_nobody`.
