# Bug 241: a `send` that met a revocation did not say what it had taken

Status: fixed. Found by a tester of the clients.

`send` put 100 lines in its outbox, and failed with only the advice to run `enroll --replace`. The same input was sent again afterwards, and all 100 were saved twice. And when a sync of the outbox failed, `send` said that it had stopped at a line which was then saved too.

The fix of bug 160 had covered two kinds of error by name. Now every error of the client says how many lines were taken, and a push that fails in storage says that its line may have been.

`saved/revoked_send_does_not_say_what_it_took.py` shows both.
