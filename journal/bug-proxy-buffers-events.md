# `/v1/events` delivered nothing through nginx
Area: clients

**Found by** an independent model tester. With only a `proxy_pass`, no event arrived for 190 s, and there was no error.

**Cause.** nginx buffers a response unless a header says otherwise.

**Fix.** `/v1/events` and the streams of the JSON gateway send `X-Accel-Buffering: no`.

**Cost.** None.

**Test.** `TestStreamsDisableTheBufferingOfAProxy`.
