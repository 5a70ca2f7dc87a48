/* A C descriptor describes a pointer to cells%salt as it does a section with strides, but gfortran
   gives sections of such a pointer a wrong address. Its own descriptor, whose layout is part of its
   ABI, tells the two apart. */
#include <stddef.h>
#include <stdint.h>

struct descriptor {
  void* data;
  size_t offset, element_bytes;
  int32_t version;
  int8_t rank, category;
  int16_t attribute;
  ptrdiff_t span; /* The unit of the strides, in bytes. */
  struct {
    ptrdiff_t stride, lower, upper;
  } dimensions[];
};

/* Gives the strides in bytes, and says whether the descriptor is that of an array of such elements.
   It is not for a component, or where gfortran has left the span unset, as in a parameterized type.
   A BIND(C) procedure multiplies an unset span of 0 into the strides. */
/* NOLINTNEXTLINE(readability-identifier-naming): the name of an external procedure. */
int lf_fortran2_strides_(const struct descriptor* array, const size_t* element_bytes,
                         int64_t* byte_strides) {
  if (array->rank == 0) return 1;
  int is_sound = array->element_bytes == *element_bytes && (size_t)array->span == *element_bytes;
  for (int i = 0; i < array->rank; ++i) {
    byte_strides[i] = (int64_t)((size_t)array->dimensions[i].stride * *element_bytes);
    if (byte_strides[i] == 0 && array->dimensions[i].upper > array->dimensions[i].lower) {
      is_sound = 0;
    }
  }
  return is_sound;
}
