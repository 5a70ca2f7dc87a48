# The baseline for speed work

Version 0.2.0 is commit `6d22acf76ccf3cd90f864a01b7491868a6593625`. It is the first in which no call is known
to succeed with wrong data, so speed is compared with it and not with 0.1.0.

Brinewave gives the field hash `70281164a4c6aab5` both there and at b249408, on one machine:

```sh
landfall run --nodes 64 --ranks-per-node 16 --heap 1MiB -- brinewave --block 1KiB --steps 6 --no-picture
```

Two fixes cost steps, which speed work may win back:

| Fix | Cost | Turned down |
|---|---|---|
| A plan enters its step at `start()`, after flushing | `release()` no longer runs the ready phase early | Flushing in `release()`: a put between it and `start()` still spoils a block |
| An `allreduce` on symmetric memory ends with a vote, and repeats if a put changed its copied values | Two steps for one, and four after such a put; none for other memory | A barrier on each side: three steps, and for all memory, since members may differ in theirs |
