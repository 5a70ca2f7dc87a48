/* Fortran has no intrinsic for an array's strides, but shows them to C. */
#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

/* The type `geometry` of memory.F90. The last dimension runs fastest, as in landfall.h. */
struct geometry {
  char* lowest;
  size_t bytes;
  size_t dimensions;
  uint64_t extents[CFI_MAX_RANK + 1];
  int64_t byte_strides[CFI_MAX_RANK + 1];
};

/* If `byte_strides` is not null, it overrules the descriptor's. */
void lf_fortran2_geometry(const CFI_cdesc_t* array, size_t element_bytes, struct geometry* out,
                          const int64_t* byte_strides) {
  *out = (struct geometry){array->base_addr, element_bytes, array->rank, {0}, {0}};
  for (size_t i = out->dimensions; i-- > 0;) {
    CFI_dim_t dimension = array->dim[array->rank - 1 - i];
    if (byte_strides != NULL) dimension.sm = byte_strides[array->rank - 1 - i];
    if (dimension.extent <= 0) { /* Empty, or of an assumed size. */
      *out = (struct geometry){array->base_addr, 0, array->rank, {0}, {0}};
      return;
    }
    const CFI_index_t reach = (dimension.extent - 1) * dimension.sm;
    if (reach < 0) out->lowest += reach;
    out->bytes += reach < 0 ? -reach : reach;
    out->extents[i] = dimension.extent;
    out->byte_strides[i] = dimension.sm;
  }
}

/* Copies the elements, in order, to `packed` or back from it. `first` is the array's first. */
void lf_fortran2_copy(const struct geometry* array, char* first, size_t element_bytes, char* packed,
                      size_t bytes, bool unpack) {
  for (size_t done = 0; done < bytes; done += element_bytes) {
    char* element = first;
    for (size_t i = array->dimensions, rest = done / element_bytes; i-- > 0;
         rest /= array->extents[i]) {
      element += (int64_t)(rest % array->extents[i]) * array->byte_strides[i];
    }
    memcpy(unpack ? element : packed + done, unpack ? packed + done : element, element_bytes);
  }
}
