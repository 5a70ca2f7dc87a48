# Another user gets a rank's memory

**Found by** an independent tester (a model).

**How it showed.** A writer was killed after the last checkpoint, and a rank was slow in `leave`. Another user took the name of the writer's socket once it was free. The rank called it, and handed over its memory file, open for reading and writing.

**Cause.** Each caller of `connect` or `accept` had to ask for the peer's user itself. One of six did not.

**Fix.** All local connections are made by `connect_locally` and `accept_locally` in `src/base/user_socket.cpp`, which give no socket unless the peer is the same user. The doorbells have no connections, and send only empty datagrams.

**Cost.** None.

**Test.** `system.AnotherUser`. Its older test played the stranger with the project's own `connect_locally`, which now refuses that, and so calls `connect` itself.
