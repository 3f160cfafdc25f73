# Bug 1108: a limited reader is issued the ledger's false session

Status: fixed. Found by a tester of readers' clients.

An offline folder gives a name a second session, which is then revoked by its id. `credential issue --vehicles` in that folder takes the revoked session, so the reader's feed is empty, with exit 0.

`read_sessions` preferred the ledger. It now asks the group, by the rule that `query` uses, which costs a call for each name. `credential issue` needs no network, so the ledger still decides if the group cannot say.

The case is `testing/reproductions/access/reader_is_issued_a_false_session.py`.
