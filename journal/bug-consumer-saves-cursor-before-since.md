# A group handled events from before `Since`
Area: clients

**Found by** an independent model tester. With a start in an hour and a second member, 17 of 40 earlier events had an effect.

**Cause.** The first, empty batch saved a cursor that was earlier than the time, and a stored cursor overrides `Since`.

**Fix.** A consumer with no cursor waits until the leader's clock has passed the time and its node has caught up, and only then starts. One with `ThroughIndex` does not wait, and saves nothing before that time.

**Cost.** Such a start asks the voters for the leader's time, and makes two reads.

**Test.** `TestRestartedConsumerOmitsTheEventsBeforeAFutureStartTime`.
