# A recorded handshake allowed guessing the token offline

**Found by** a developer (a model). The manual admitted it.

**How it showed.** A recorded call, played to one's own listener, got a long answer with the right guess and an alert
with a wrong one.

**Cause.** TLS's pre-shared key came from the token alone, and the caller's first message proves it.

**Fix.** Each connection begins with a Diffie-Hellman exchange on ristretto255 whose generator comes from the token, as in
CPace, built on libsodium's operations. Its result is the pre-shared key. No cryptographer has reviewed this use.

A token can still be guessed by calling, once for each connection, so one of under 10 characters is refused. Length cannot tell a token
that is a job's name. To limit calls would let a stranger lock launchers out, and a limit for each address still leaves each one try.

**Cost.** One more exchange and two multiplications on each side of a connection. Launchers of 0.4.0 are refused.

**Test.** `launch.ConnectionTest.ARecordingDoesNotTellTheRightGuessFromAWrongOne`. `launch.one_machine.BadInput` has the short token.
