# Bug 409: hung servers used up all of a command's time

Status: fixed.

A command tried servers in turn for 10 s. One that passed its probe and then hung, or five silent ones, made it say that none answered.

Trying every server in turn would take 16 minutes for 480 silent ones. Probing all at the start would cost every command 480 handshakes.
So only when the 10 s are gone are the rest probed at once, and two of those that answer are called, chosen at random.

The test is `hosts/hung_servers_use_up_a_command.py`.
