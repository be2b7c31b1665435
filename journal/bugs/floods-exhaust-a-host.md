# Strangers' connections can exhaust a host, or block its dashboard

Severity: security. Status: open.

**Found by.** An independent reader of SECURITY.md.

**Cause.** Nothing limits the connections that have yet to prove the token.

**Fix.** None yet. Left to try: cap their number and their frames.

**Test.** There is none yet.
