# One in 64 hexadecimal request IDs was refused
Area: writes

**Found by** two independent model testers, who used MD5 digests as IDs.

**Cause.** `uuid.Parse` accepts any 32 hexadecimal digits, so a digest with the version and variant bits of a UUIDv7 was read as a timed ID
with a random time. It also ignores the first and last of 38 characters, so different strings around one UUID shared an outcome.

**Fix.** Only the canonical form of 36 characters is a timed ID. Every other form is a string.

**Cost.** A UUIDv7 without hyphens now counts toward the quota of strings, and applies again after 24 hours.

**Test.** `TestOnlyTheCanonicalFormOfAUUIDIsTimed` in `internal/state/kv`.
