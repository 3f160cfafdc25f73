# Bug 1590: a case raced a rival's next backup, and failed CI

Status: fixed. Found by CI in a fresh clone.

`histories/rival_is_not_stopped.py away` was expected to show [bug 1466](bug-1466-bootstrap-does-not-stop-every-rival.md), and once did not.
It put a store back, and then started a second group and bootstrapped it. The first group's leaders retry their backups, and in a traced run they wrote them 0.5 s and 2.6 s after the store came back.
A backup shows the new root, so a `bootstrap` that came later rightly refused. With a restart and a wait of 15 s there, the case failed just as in CI.

The case now pauses the first group from the store's return until `bootstrap` has ended.
