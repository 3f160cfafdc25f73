# Bug 1125: a removed server announced its route again

Status: fixed. Found by a tester of upgrades.

A drain withdrew a server's route, and its removal brought back the last resort, for good. The announcer withdraws only if it sees a fitter peer, and no peer answers a removed server.

It now also withdraws once its server has said that it was removed, and remembers that if the server stops. An announcer that is started beside a stopped server cannot know, so stop both.

`hosts/removed_server_announces_again.py` shows it.
