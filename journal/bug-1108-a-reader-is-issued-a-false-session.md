# Bug 1108: a limited reader is issued the ledger's false session

Status: open. Found by a tester of readers' clients.

An offline folder gives a name a second session, which is then revoked by its id. `credential issue --vehicles` in that folder takes the revoked session, so the reader's feed is empty, with exit 0.

By reading, `read_sessions` in `cli/src/commands/limits.rs` prefers the ledger, and never asks the group as `query` does. No fix has been tried.

The open case is `testing/reproductions/access/reader_is_issued_a_false_session.py`.
