# The embargo's temporary refusal was final for a queued or a named write
Area: locks

**Found by** two independent model testers. Soon after a succession, a queued conditional put with a lease was rejected for good. A claim with a request ID kept getting the stored refusal after the embargo had ended.

**Cause.** The lists of temporary refusals, of the outbox and of the request IDs, both lacked the embargo.

**Fix.** The embargo delays a queued write, and uses up no request ID.

**Cost.** The later writes of that outbox wait for the end of the embargo too.

**Test.** `TestEmbargoUsesUpNoRequestIDAndDelaysAQueuedWrite`.
