# Arrays of another form are taken with success

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A halo overwrote the first column of `u(is-1:ie+3)`, and a checkpoint left it out. | Spare elements counted as equal margins, whatever the bounds said. | The bounds must show equal margins, counted globally or locally. Otherwise the call asks for `first`. |
| A halo's step took an array with another `first`, or bytes of another shape. | The halo kept only what was given, and compared nothing of bytes. | It keeps the margins that it worked out, and compares all that a step says. |
| `t(:, :, 3, 5)` restored into `t(:, :, 5, 3)`. Transposes and halos took the pair too. | Only the product of the layers was kept. | A named array keeps their extents. A transpose compares its two arrays, and ranks compare theirs. |
| An unnamed `u(4, 8)` restored by name into `u(8, 4)`. | A box passed no shape. | It passes its extents, which C and C++ work out from the box. |
| `double` restored into a structure of 8 bytes. | The saved tag was not compared. | It is, for an array with a name. |
| `t(x, y, 0)` was refused, with a false cause. | An empty array had lost its extents, and C read 0 layers as 1. | An array may have no layers. C says so by `LF_NO_LAYERS`. |

**What was not chosen.** Bounds that show unequal margins could be believed. But `u(-2:n+1)` may count from 0, and would then change its meaning in silence. And `u(1:n+2)` may be padded or have margins, so only a halo of width 1 settles it.

**Still open.** Ranks do not compare the shape of the layers in a transpose whose two arrays differ in their number of dimensions. `lf_halo_run(halo, u)` cannot see the bounds of `u`, and a checkpoint that C or C++ made without names has no extents to compare.

**Cost.** A Fortran program whose arrays count from 1 within their margins, or are bytes, must add `first=` where it plans or names them. The error gives the `first` that means equal margins. At first it gave a fixed example, which another tester followed into wrong cells, since a section counts from 1.

**Tests.** `fortran.grid_arrays`, `NamedArrays.AStructureIsNoNumberOfItsSize` and `NamedArrays.NoLayersAreSavedMovedAndToldFromSome`.
