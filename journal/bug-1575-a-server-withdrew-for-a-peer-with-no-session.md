# Bug 1575: a server withdrew in favour of a peer with no BGP session

Status: fixed. Known from reading, and then shown with real servers and BIRD.

The BGP sessions of all the healthy servers were down, and the one server that could still be reached was drained. It withdrew its last resort, which left vehicles no route.

**Cause.** An announcer asked a peer only for its health, and nothing knew of sessions.

**Fix.** In each round the announcer asks BIRD for its sessions. If BIRD does not answer, or an address family has sessions and none is up, it tells its own server, with the secret of the self-probe.
For the next 3 s that server answers 503 to a health check that has `Wrenfield-If-Routed`, as other announcers' now do. Plain health is unchanged, since the server still votes and answers queries.

The word is of trouble, and not of success. Otherwise no server would withdraw for a peer that has an older release or another routing daemon. So a peer whose announcer does not run counts as routed.

**Test.** `hosts/withdraws_for_a_peer_with_no_session.py`.
