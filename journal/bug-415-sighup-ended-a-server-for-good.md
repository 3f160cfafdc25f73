# Bug 415: SIGHUP ended a server for good

Status: fixed.

Tools that rotate logs send SIGHUP or SIGUSR1. The server had no handler, and systemd counts death by SIGHUP as clean, so `Restart=on-failure` left it down.

Every command that runs as a service now ignores those and SIGUSR2. SIGHUP still ends one whose standard error is a terminal. The unit has `Restart=always`, which also covers a stray SIGTERM.

The test is `hosts/reload_signal_ends_a_service.py`. It does not run systemd.
