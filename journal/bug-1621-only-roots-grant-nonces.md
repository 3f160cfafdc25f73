# Bug 1621: a server that restarts gets no nonces while every root is down

Status: open. Found by a tester of the core.

A range of nonces is a prefix and a grant's number, so only the prefix's first shard can grant one. If three servers of every such shard are down, a server that restarts acknowledges nothing, even for a split shard that still has a quorum. Nothing is lost, and it ends when any root is back.

A parent could give each child a block of its numbers. That needs a new format, and each unsafe recovery and restore would have to skip those blocks too. We have not built it, since it would put the promise on nonces at risk for a fault that is beyond the limit of two servers.

The test is `known_issue_1621_a_server_that_restarts_gets_nonces_though_only_a_child_has_a_quorum`.
