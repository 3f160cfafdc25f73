# Bug 801: a read aborted any server that could not reach the control group

Status: fixed. Found by a tester of readers.

Three control voters of ten servers were down. A reader asked for a session with an unknown prefix, and tried the next server when one gave no answer. All seven aborted, and acks stopped.

A server that does not know a prefix asks the control group whether to refuse it. When that call timed out, `conclude` took it for a command, and answered `WaitingFor`. The handlers trusted each answer to have the right kind, in eleven `unreachable!`s.

That call now ends in `Unavailable(Control)`. And a handler names the type that it expects (`http/answers.rs`), so any other answer is a 503. No handler matches on `Answer` any more.

`an_answer_of_the_wrong_kind_tells_the_caller_to_try_again` tests the handlers. `answers/every_call_in_a_bad_state.py` makes every call of `openapi.yaml` in each of several states of a real group, and fails if a call is missing from its table.
Calls whose bodies only the root key can make get no further than the parser there.
