# The documented Prometheus setup failed, and paged for a healthy cluster
Area: operation

**Found by** an independent model tester. Every target refused the connection, and `PeerlogNoLeader` fired when an unlisted voter led.

**Cause.** The page did not say that nodes listen on loopback, it listed three of seven voters, and the rule needed the leader to be scraped.

**Fix.** The page sets `http_address` and lists every voter. The rule fires if no scraped voter knows a leader.

**Test.** The job `leader-not-scraped` in `monitoring/alerts_test.yml`.
