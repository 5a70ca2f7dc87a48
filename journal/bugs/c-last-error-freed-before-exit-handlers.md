# An exit handler read a freed message from `lf_last_error`

**Found by** an independent tester (a model), part: bindings.

**How it showed** The message was garbled, and a failing `lf_leave` there freed it twice.

**Cause** It lived in a `thread_local` string, which `exit` destroys first.

**Fix** It lives in a fixed array. No other static or `thread_local` of the C and OpenSHMEM bindings has a
destructor.

**Cost** Messages are cut at 4,095 bytes.

**Test** `c.error_at_exit`.
