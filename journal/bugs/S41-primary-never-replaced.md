# A primary that connected but never mirrored was never replaced

**Found by** a model that tested membership.

**How it showed.** A primary that could not dial its peer, or that crashed just after each link-up, was never replaced, and nothing served.

**Cause.** The secondary forgot its deadline and the count of restarts as soon as it had prepared its volumes, before the primary had dialed the link.

**Fix.** It forgets them only when the whole link has been open for 1 s, or the primary stops cleanly with an open link. The deadline never ends a session whose link is open. The witness's swap still decides who serves.

**Cost.** A primary that is killed within 1 s of each connection for 10 s is now replaced.

**Rejected.** The end of the resync is no criterion: that of an idle pair takes milliseconds, so a crash loop passes it by chance.

**Test.** `TestSecondaryReplacesPrimaryThatNeverKeepsMirroring` in `internal/membership`.
