/* Fortran cannot ask whether a type has allocatable components, and gfortran 12 garbles a
   polymorphic argument that is passed on. So this reads gfortran's own, whose
   layout is part of its ABI. The functions have the names of external procedures. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* As in any_type.F90. */
enum { PLAIN, SCATTERED, OWNS_MEMORY };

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

enum { CHARACTER = 6 };

static int form_of(const struct run_time_type* type) {
  return type->finalize != NULL ? OWNS_MEMORY : PLAIN;
}

static struct variable of_array(const struct array* array) {
  const struct run_time_type* type = array->dimensions[array->rank].type;
  /* A section such as points%x comes with the descriptor of `points`. */
  bool dense = array->category == CHARACTER || array->element_bytes == type->bytes;
  size_t bytes = array->element_bytes;
  for (int i = 0; i < array->rank; ++i) {
    const ptrdiff_t extent = array->dimensions[i].upper - array->dimensions[i].lower + 1;
    dense = dense && (extent == 1 || array->dimensions[i].stride * array->span == (ptrdiff_t)bytes);
    bytes *= extent > 0 ? extent : 0;
  }
  return (struct variable){array->data, bytes, dense || bytes == 0 ? form_of(type) : SCATTERED};
}

/* NOLINTBEGIN(readability-identifier-naming) */

struct variable lf_fortran_scalar_(const struct scalar* scalar) {
  return (struct variable){scalar->data, scalar->type->bytes, form_of(scalar->type)};
}

#define FOR_RANK(rank)                                                    \
  struct variable lf_fortran_array_##rank##_(const struct array* array) { \
    return of_array(array);                                               \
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
