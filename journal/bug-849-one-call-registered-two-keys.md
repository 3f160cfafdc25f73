# Bug 849: one call registered a session with two keys

Status: fixed. Found by a tester of gateways.

`POST /v1/vehicles` checked its vehicles against each other only for namesakes. A session that came twice got its first key, and the answer was 200. It is now refused with 409, as in two calls.
The test is `gateways/one_call_registers_a_session_with_two_keys.py`.
