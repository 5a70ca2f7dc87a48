# An allreduce of 16-bit floats gave wrong sums, and wrote beyond its array

**Found by** an independent tester (a model).

**How it showed.** With C++23, `allreduce` of `std::float16_t` or `std::bfloat16_t` succeeded. All sums were wrong, and three times the array's size was overwritten behind it.

**Cause.** `Number` admitted any arithmetic type of up to 8 bytes, and `scalar_of` took every float that has not 4 bytes for a double.

**Fix.** Such a call does not compile. C names the type by an enumerator, and Fortran and OpenSHMEM have one call for each type, so they had no such hole.

**Cost.** None.

**Test.** `Number.IsOnlyWhatAReductionCanCombine`.
