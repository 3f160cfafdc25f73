# Bug 18: a grant of nonces could answer another call

Status: fixed. Found by the review of 7bb62ac.

It was found by reading. A server turns down a grant from a shard that is in a later series than its own directory. That reply then fell through to the code for operators' calls, which are
numbered apart from requests for nonces. A call to the same shard with the same number, such as a revocation, was taken to be done.

A grant that is turned down is now dropped. `a_grant_of_nonces_that_is_turned_down_answers_no_other_call` in `server/src/server/messages.rs` shows it.
