# Bug 903: a later setting was dropped with exit 0

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** One sender's clock was a minute fast. Another's `immobiliser = off` then became `replaced` at once, and `send` exited 0.

**Cause.** The value that was signed last stands, and nothing told the sender that its own had lost to one that came earlier.

**Fix.** Such a send, and each repeat, is refused as `too_old`, with a message that names the clocks. The letter is still kept as `replaced`, so that a repeat which is signed later cannot undo the other value. To order values by their arrival was rejected, since a call that comes late would undo a later one. A new reason was rejected, since 0.2.0's clients could not parse it.

**Test.** `commands::a_setting_that_is_replaced_as_it_arrives_is_refused_each_time` in the simulation.
