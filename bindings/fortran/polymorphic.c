/* Fortran cannot ask what a type's components are, or whether an argument is a copy, and gfortran
   12 garbles a polymorphic argument that is passed on. So this reads gfortran's own descriptors,
   whose layout is part of its ABI. The functions have the names of external procedures. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* As in any_type.F90. */
enum { PLAIN, SCATTERED, OWNS_MEMORY, MAY_POINT, PLAIN_RECORDS };

struct variable {
  void* data;
  size_t bytes;
  int form;
};

struct run_time_type {
  int32_t hash;
  size_t bytes;
  void *parent, *initial_value, *copy;
  void* finalize; /* Also frees the allocatable components, at any depth. */
};

struct scalar {
  void* data;
  const struct run_time_type* type;
};

struct array {
  void* data;
  size_t offset, element_bytes;
  int32_t version;
  int8_t rank, category;
  int16_t attribute;
  ptrdiff_t span; /* The unit of the strides, in bytes. */
  union {
    struct {
      ptrdiff_t stride, lower, upper;
    };
    const struct run_time_type* type; /* After the last dimension. */
  } dimensions[];
};

enum { INTEGER = 1, COMPLEX = 4, CHARACTER = 6 };

/* An intrinsic type has a hash and no initial value. In gfortran 16 one with a length parameter has
   neither. */
static bool is_derived(const struct run_time_type* type) {
  return type->initial_value != NULL || type->hash == 0;
}

/* A pointer component compiles to the same code as an integer, and no look at the values tells them
   apart. So unless its size rules out a pointer, only the caller can say that a type is `plain`. */
static int form_of(const struct run_time_type* type, const int* plain) {
  if (type->finalize != NULL) return OWNS_MEMORY;
  const bool may_point = is_derived(type) && type->bytes > 0 && type->bytes % _Alignof(void*) == 0;
  return may_point && (plain == NULL || *plain == 0) ? MAY_POINT : PLAIN;
}

/* The compiler's temporary copies are dense, and count from 0 in each dimension. */
static bool may_be_copy(const struct array* array) {
  ptrdiff_t dense = 1;
  for (int i = 0; i < array->rank && dense > 0; ++i) {
    if (array->dimensions[i].lower != 0 || array->dimensions[i].stride != dense) return false;
    dense *= array->dimensions[i].upper + 1;
  }
  return array->rank > 0;
}

static struct variable of_array(const struct array* array, const int* plain) {
  const struct run_time_type* type = array->dimensions[array->rank].type;
  /* A section such as points%x comes with the descriptor of `points`, and a polymorphic array with
     the size of its declared type. */
  size_t bytes = array->category == CHARACTER ? array->element_bytes : type->bytes;
  /* gfortran 12 does not always set the span. */
  const ptrdiff_t span = array->span > 0 ? array->span : (ptrdiff_t)array->element_bytes;
  /* Even one element of a pointer to a component may come with a wrong address. */
  bool dense = span == (ptrdiff_t)bytes;
  for (int i = 0; i < array->rank; ++i) {
    const ptrdiff_t extent = array->dimensions[i].upper - array->dimensions[i].lower + 1;
    dense = dense && (extent == 1 || array->dimensions[i].stride * span == (ptrdiff_t)bytes);
    bytes *= extent > 0 ? extent : 0;
  }
  /* With `plain`, an intrinsic type comes here also from a gfortran that copies sections. */
  if (!is_derived(type) && plain != NULL && may_be_copy(array)) dense = false;
  int form = form_of(type, plain);
  if (form == PLAIN && is_derived(type)) form = PLAIN_RECORDS;
  return (struct variable){array->data, bytes, dense || bytes == 0 ? form : SCATTERED};
}

/* NOLINTBEGIN(readability-identifier-naming) */

/* For an argument of assumed rank. There a variable counts from 1, though a function's result keeps
   its bounds. */
int lf_fortran_is_copy_(const struct array* array) { return may_be_copy(array); }

int lf_fortran_is_intrinsic_(const struct array* array) {
  return (array->category >= INTEGER && array->category <= COMPLEX) || array->category == CHARACTER;
}

/* Its elements are parts of larger ones. */
int lf_fortran_is_component_(const struct array* array) {
  return array->rank > 0 && array->span > (ptrdiff_t)array->element_bytes;
}

struct variable lf_fortran_scalar_(const struct scalar* scalar, const int* plain) {
  return (struct variable){scalar->data, scalar->type->bytes, form_of(scalar->type, plain)};
}

#define FOR_RANK(rank)                                                                      \
  struct variable lf_fortran_array_##rank##_(const struct array* array, const int* plain) { \
    return of_array(array, plain);                                                          \
  }

FOR_RANK(1)
FOR_RANK(2)
FOR_RANK(3)
FOR_RANK(4)
FOR_RANK(5)
FOR_RANK(6)
FOR_RANK(7)
FOR_RANK(8)
FOR_RANK(9)
FOR_RANK(10)
FOR_RANK(11)
FOR_RANK(12)
FOR_RANK(13)
FOR_RANK(14)

/* NOLINTEND(readability-identifier-naming) */
