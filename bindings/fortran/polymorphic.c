/* Fortran cannot ask what a type's components are, or whether an argument is a copy, and gfortran
   12 garbles a polymorphic argument that is passed on. So this reads gfortran's own descriptors,
   whose layout is part of its ABI. The functions have the names of external procedures. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "lifetime.h"
#include "mapped.h"

#if __has_include(<valgrind/memcheck.h>)
#include <valgrind/memcheck.h>
#else
#define VALGRIND_DISABLE_ERROR_REPORTING
#define VALGRIND_ENABLE_ERROR_REPORTING
#define VALGRIND_MAKE_MEM_DEFINED(address, bytes) 0
#endif

/* As in any_type.F90. */
enum { PLAIN, SCATTERED, OWNS_MEMORY, MAY_POINT, LOST_STRINGS };
enum { NO_DOUBT, LIKE_COPY, RECORDS };

struct run_time_type {
  int32_t hash;
  size_t bytes;
  const struct run_time_type* parent;
  void* initial_value;
  void (*copy)(const void* from, void* to); /* Those of a derived type. */
  void* finalize; /* Also frees the allocatable components, at any depth. */
};

struct variable {
  void* data;
  size_t bytes;
  int form, doubt;
  const struct run_time_type* type;
};

struct scalar {
  void* data;
  const struct run_time_type* type;
  size_t letters;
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
    struct { /* After the last dimension. */
      const struct run_time_type* type;
      size_t letters; /* Of a string. It may be unset for other types. */
    };
  } dimensions[];
};

enum { INTEGER = 1, COMPLEX = 4, DERIVED = 5, CHARACTER = 6, LAST_CATEGORY = 12, MAX_RANK = 15 };

/* NOLINTNEXTLINE(readability-identifier-naming) */
bool lf_fortran_is_string_(const struct scalar* scalar);

static size_t descriptor_bytes(int rank) {
  return sizeof(struct array) + rank * sizeof(((struct array*)NULL)->dimensions[0]);
}

static bool has_parameters(const struct run_time_type* type) { return type->hash == 0; }

/* In gfortran 16 a type with a length parameter has no initial value. */
static bool is_derived(const struct run_time_type* type) {
  return type->initial_value != NULL || has_parameters(type);
}

static int form_of(const struct run_time_type* type) {
  if (type->finalize != NULL) return OWNS_MEMORY;
  return is_derived(type) ? MAY_POINT : PLAIN;
}

/* An address alone would prove nothing: a real beside an integer can look like one. */
static bool is_descriptor(const struct array* array, size_t room) {
  if (array->version != 0 || array->rank < 1 || array->rank > MAX_RANK ||
      array->category < INTEGER || array->category > LAST_CATEGORY ||
      descriptor_bytes(array->rank) > room || array->dimensions[0].stride == 0) {
    return false;
  }
  size_t first = array->offset;
  for (int i = 0; i < array->rank; ++i) {
    first += (size_t)array->dimensions[i].lower * array->dimensions[i].stride;
  }
  return first == 0 && is_mapped((uintptr_t)array->data);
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

static int doubt_of(const struct array* array, const struct run_time_type* type) {
  if (is_derived(type)) return RECORDS;
  return may_be_copy(array) ? LIKE_COPY : NO_DOUBT;
}

/* The unit of the strides. gfortran 12 never sets the span in a component of a parameterized type,
   and a pointer to that copies what was there. A true span holds an element, and all that it
   steps over is memory. */
static ptrdiff_t span_of(const struct array* array) {
  const ptrdiff_t element_bytes = (ptrdiff_t)array->element_bytes;
  if (array->rank == 0) return element_bytes;
  /* A BIND(C) procedure negates both the span and the stride of a reversed component. */
  const bool is_negated = array->span < 0 && array->dimensions[0].stride < 0;
  if (array->span < 0 && !is_negated) return element_bytes;
  const size_t span = is_negated ? -(size_t)array->span : (size_t)array->span;
  if (span <= array->element_bytes) return element_bytes;
  size_t spans = 1;
  for (int i = 0; i < array->rank; ++i) {
    const ptrdiff_t steps = array->dimensions[i].upper - array->dimensions[i].lower;
    if (steps > 0) spans += (size_t)steps * labs(array->dimensions[i].stride);
  }
  if (spans > SIZE_MAX / span) return element_bytes;
  /* A misplaced section may start anywhere in the whole, so only half is sure on one side. */
  const size_t half = (spans * span - 1) / 2;
  const uintptr_t start = (uintptr_t)array->data;
  return is_mapped(start + half) || is_mapped(start - half) ? array->span : element_bytes;
}

static struct variable of_array(const struct array* array) {
  const struct run_time_type* type = array->dimensions[array->rank].type;
  /* A section such as points%x comes with the descriptor of `points`, and a polymorphic array with
     the size of its declared type. */
  size_t bytes = array->category == CHARACTER ? array->element_bytes : type->bytes;
  /* In a class(*) array gfortran takes each string for one letter. So it misplaces v(2:3), which it
     describes like the whole. */
  if (array->category != CHARACTER &&
      lf_fortran_is_string_(&(struct scalar){array->data, type, 1}) &&
      array->dimensions[array->rank].letters > 1) {
    return (struct variable){NULL, 0, LOST_STRINGS, NO_DOUBT, type};
  }
  /* A class(*) array may give the size of an address as that of its elements. */
  const bool has_parts = array->category == DERIVED || array->category == COMPLEX;
  const ptrdiff_t span =
      !has_parts && array->span == (ptrdiff_t)bytes ? array->span : span_of(array);
  /* Even one element of a pointer to a component may come with a wrong address. */
  bool dense = span == (ptrdiff_t)bytes;
  for (int i = 0; i < array->rank; ++i) {
    const ptrdiff_t extent = array->dimensions[i].upper - array->dimensions[i].lower + 1;
    dense = dense && (extent == 1 || array->dimensions[i].stride * span == (ptrdiff_t)bytes);
    bytes *= extent > 0 ? extent : 0;
  }
  return (struct variable){array->data, bytes, dense || bytes == 0 ? form_of(type) : SCATTERED,
                           doubt_of(array, type), type};
}

/* The compiler's own assignment gives each copy its own block for such a component, so two copies
   differ in just those addresses. Those of any other value are equal. */
static bool owns_memory(const char* elements, size_t bytes, size_t stride,
                        const struct run_time_type* type) {
  if (type->copy == NULL || bytes == 0) return false;
  const size_t words = (type->bytes + sizeof(void*) - 1) / sizeof(void*);
  /* Another thread may be changing the variable. */
  void** const original = calloc(3 * words, sizeof(void*));
  if (original == NULL) return true; /* A refusal beats a guess. */
  void** const first = original + words;
  void** const second = first + words;
  bool differ = false;
  for (size_t at = 0; at < bytes && !differ; at += stride) {
    memcpy(original, elements + at, type->bytes);
    type->copy(original, first);
    type->copy(original, second);
    for (size_t i = 0; i < words; ++i) {
      if (first[i] == second[i]) continue;
      differ = true;
      free(first[i]);
      free(second[i]);
    }
  }
  free(original);
  return differ;
}

/* Whether a component lies elsewhere. The type does not say so of a pointer, or of any component of
   a parameterized type. */
static bool points_outside(const struct variable* variable) {
  const size_t word = _Alignof(struct array);
  const char* bytes = variable->data;
  for (size_t at = -(uintptr_t)bytes % word; at + descriptor_bytes(1) <= variable->bytes;
       at += word) {
    if (is_descriptor((const struct array*)(bytes + at), variable->bytes - at)) return true;
  }
  const struct run_time_type* type = variable->type;
  /* An extension's assignment leaves out what it inherits, which lies at its start. */
  for (const struct run_time_type* part = type; part != NULL; part = part->parent) {
    if (has_parameters(part) && owns_memory(bytes, variable->bytes, type->bytes, part)) return true;
  }
  /* The strings of a parameterized component show in every element. */
  return NESTS_PARAMETERIZED_TYPES && variable->bytes > 0 &&
         owns_memory(bytes, type->bytes, type->bytes, type);
}

/* The search cannot avoid the padding, which is no fault of the program's. */
bool lf_fortran_points_outside(const struct variable* variable) {
  if (variable->form != MAY_POINT || variable->data == NULL) return false;
  VALGRIND_DISABLE_ERROR_REPORTING;
  bool points = points_outside(variable);
  (void)VALGRIND_MAKE_MEM_DEFINED(&points, sizeof points);
  VALGRIND_ENABLE_ERROR_REPORTING;
  return points;
}

/* NOLINTBEGIN(readability-identifier-naming) */

/* For an argument of assumed rank. There a variable counts from 1, though a function's result keeps
   its bounds. */
int lf_fortran_is_copy_(const struct array* array) {
  return may_be_copy(array) && !lf_fortran_is_lasting(array->data);
}

/* `is_component` says that its elements are parts of larger ones, or that it has lost a stride: for
   a BIND(C) procedure gfortran multiplies the strides by the span, even by an unset one of 0. */
void lf_fortran_strides_(const struct array* array, int64_t* byte_strides, int* is_component) {
  const ptrdiff_t span = span_of(array);
  *is_component = span != (ptrdiff_t)array->element_bytes;
  for (int i = 0; i < array->rank; ++i) {
    byte_strides[i] = (int64_t)((size_t)array->dimensions[i].stride * span);
    if (byte_strides[i] == 0 && array->dimensions[i].upper > array->dimensions[i].lower) {
      *is_component = true;
    }
  }
}

struct variable lf_fortran_scalar_(const struct scalar* scalar) {
  return (struct variable){scalar->data, scalar->type->bytes, form_of(scalar->type), NO_DOUBT,
                           scalar->type};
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
