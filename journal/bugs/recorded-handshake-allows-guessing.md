# A recorded handshake allowed guessing the token offline

**Found by** a developer (a model). The manual admitted it.

**How it showed.** A recorded call, played to one's own listener, got a long answer with the right guess and an alert
with a wrong one.

**Cause.** TLS's pre-shared key came from the token alone, and the caller's first message proves it.

**Fix.** Each connection begins with a Diffie-Hellman exchange on ristretto255 whose generator comes from the token, as in
CPace, built on libsodium's operations. Its result is the pre-shared key. No cryptographer has reviewed this use.

**Open.** A short token is still taken, and can be guessed by calling, once for each connection. To refuse it would stop
scripts that work, and to limit calls would let a stranger lock launchers out.

A limit for each address would lock out only a launcher that shares the stranger's, but would not close this either. Launchers may come
from any address, so each address needs at least one try, and that finds a token of one digit one time in ten. Nor does length tell a
guessable token: a job's name or number is long. No attempt was built.

**Cost.** One more exchange and two multiplications on each side of a connection. Launchers of 0.4.0 are refused.

**Test.** `launch.ConnectionTest.ARecordingDoesNotTellTheRightGuessFromAWrongOne`. What is left is `known.short-token-is-guessed`.
