# Bug 382: a dead server or site kept its route

Status: fixed.

An unhealthy server's route was worse only by its MED, which a carrier beyond the site's router never sees. So a site with no healthy server kept its vehicles.

[The design's entry](real-anycast.md) has the options. The test is `testing/anycast`.
