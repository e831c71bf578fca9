# The HTTP listener answered to any name
Area: operation

**Found by** an independent model tester. Status and profiles were served for any `Host`, so DNS rebinding could reach them.

**Cause.** Loopback was treated as private.

**Fix.** Unknown dotted names are refused, and profiles need a setting. See [http-host](http-host.md).

**Cost.** A scraper's DNS name must be in `http_hosts`.

**Tests.** `TestHTTPListenerAnswersOnlyToItsOwnNames` and `TestProfilesNeedTheSettingAndLoopback`.
