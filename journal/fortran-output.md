# Fortran's output, without reading libgfortran

## The problem

A checkpoint read libgfortran's tree of units, patched its `write`, and caught SIGSEGV: 1,700 lines, which knew one compiler, and
still left holes and repeats in files. Now [the program registers its output](output-at-checkpoints.md). A unit must then be flushed, checked and
put back at a cut by ordinary statements. All trials were with gfortran 12.2.

## Getting a unit to the end of a cut file

libgfortran keeps the file's length and inode from its `open`.

| Tried | Result |
|---|---|
| `open (unit, position="append")` on the open unit | It goes to the old length. The next record follows a hole. A formatted stream even cut its file to one record. |
| `endfile` | It renews the length, but needs the position first. A sequential unit gets there only by reading the whole file, which `action="write"` forbids. Not built. |
| `open` on another file and back | It keeps a `newunit`'s number. I took it for done, but an asynchronous unit then has two threads, and 4 of 7 runs hung in `exit`. |
| `close`, draw `newunit`s until the number comes, `open` | **Chosen.** 60 of 60 runs ended. The modes come from `inquire`. `convert=` is no standard, but dropping it would change a file's byte order halfway. |

`delim="none"` is lost, since `inquire` gives the same for the default. It matters only to a namelist.

## A unit that is not at the end

A restart goes on at the saved length, so such a unit would go on elsewhere than in an undisturbed run. To cut the file at the unit's position would suit a plain
`open` over an earlier run's file. It would also empty an input file that somebody has registered because the refusal told them to. So the checkpoint fails, and nothing is lost.
The library also flushes before a cut and at `lf_leave`, where any position is fine. Only the module's `lf_checkpoint` tells those apart, so a driver in C lacks this check.

Direct access has no end. Its files are synced and not cut, since a restart writes the same records again. To undo a record that is read, changed and written back
would take a copy of the file at each checkpoint. That is a rule in the manual.

## A full disk

`iostat` is 0 for `write`, `flush` and `close`. While the disk stays full, `errno` after `flush` shows it, and so does the size.
If it has room again, libgfortran has dropped a buffer and gone on behind it, so the size is right. The gap is all that shows:

- Text is searched for 512 zero bytes in a row. One zero would be surer, but programs print C strings.
- Numbers may be zeros, so there a hole counts. ZFS makes holes of zeros, so a found hole is believed only if a file of zeros beside it has none.
- `O_APPEND` would make each loss show in the size. It breaks unformatted records, whose header is written last.

A gap under 512 bytes, or under a block, passes. It needs a disk that is full for one write only. The old watch saw those, and that is the price of deleting it.

## The last flush

`call flush()` without a unit skips each `newunit`. To try negative numbers crashes on what internal writes leave behind. So a process that ends asks `inquire (file=, size=)` for each file that it has open
for writing, which flushes its unit. Each has a thread, so that a busy unit holds up no other. The calls are weak symbols, since `dlsym` may wait for the loader's lock.

## NetCDF

[The manual](../docs/netcdf.md#which-formats-survive-a-kill) has the counts. I expected NetCDF-4 to break between two syncs. It broke within them, also with compression (15 of 301).
A larger interval was needed before it wrote anything between them. So the example is classic.
