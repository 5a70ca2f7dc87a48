# A checkpoint saved one byte of each string that came through a class(*) array

**Found by** an independent tester (a model), part: Fortran fixes.

**How it showed** A procedure took `class(*) :: v(:)` and gave `lf_array(v)` to the checkpoint. Of three strings of eight
letters, three bytes came back, with status 0.

**Cause** The size of an element was taken from the run-time type, which for strings is that of one letter.

**Fix** Such an array is refused, as 0.4.0 did. gfortran takes each string for one letter when it describes a section. So it gives
`v(2:3)` a wrong address, and nothing tells that from the whole of `v`.

**Tried and failed** Taking those whose unit of strides is the length of a string. That was right under gfortran 12, and
restored wrong letters under 13 to 16.

**Cost** An array of strings must be given as itself, not through `class(*)`.

**Test** `fortran.any_strings`.
