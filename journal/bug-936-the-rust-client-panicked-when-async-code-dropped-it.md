# Bug 936: the Rust client panicked when async code dropped it

Status: fixed. Found by a tester of readers.

The client owns a Tokio runtime, and to drop one blocks, which Tokio forbids in async code. It is now shut down in the background. The test is `async_code_may_drop_a_clients_runtime`.
