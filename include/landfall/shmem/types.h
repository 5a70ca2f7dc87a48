/* Part of <shmem.h>: the specification's tables of types. Each calls X(TYPE, _TYPENAME, A) for its
 * rows. The underscore keeps a program's own macros, such as `uint`, away from the names.
 * A _DISTINCT table holds no two names of one type, as _Generic demands. */
#ifndef LANDFALL_SHMEM_TYPES_H
#define LANDFALL_SHMEM_TYPES_H

/* NOLINTBEGIN(modernize-*): this is C */
#include <stddef.h>
#include <stdint.h>

__extension__ typedef float _Complex lf_shmem_complexf;
__extension__ typedef double _Complex lf_shmem_complexd;
/* NOLINTEND(modernize-*) */

/* clang-format off */
#define LF_SHMEM_SIGNED(X, A) X(int, _int, A) X(long, _long, A) X(long long, _longlong, A)
#define LF_SHMEM_UNSIGNED(X, A) \
  X(unsigned, _uint, A) X(unsigned long, _ulong, A) X(unsigned long long, _ulonglong, A)
#define LF_SHMEM_SHORT(X, A) X(short, _short, A) X(unsigned short, _ushort, A)
#define LF_SHMEM_FLOATING(X, A) X(float, _float, A) X(double, _double, A)
#define LF_SHMEM_REAL(X, A) LF_SHMEM_FLOATING(X, A) X(long double, _longdouble, A)
#define LF_SHMEM_COMPLEX(X, A) X(lf_shmem_complexf, _complexf, A) X(lf_shmem_complexd, _complexd, A)
#define LF_SHMEM_EXACT_SIGNED(X, A) X(int32_t, _int32, A) X(int64_t, _int64, A)
#define LF_SHMEM_EXACT_UNSIGNED(X, A) X(uint32_t, _uint32, A) X(uint64_t, _uint64, A)
#define LF_SHMEM_NARROW_SIGNED(X, A) X(int8_t, _int8, A) X(int16_t, _int16, A)
#define LF_SHMEM_NARROW_UNSIGNED(X, A) X(uint8_t, _uint8, A) X(uint16_t, _uint16, A)
#define LF_SHMEM_ALIASES(X, A) \
  LF_SHMEM_EXACT_SIGNED(X, A) LF_SHMEM_EXACT_UNSIGNED(X, A) \
  X(size_t, _size, A) X(ptrdiff_t, _ptrdiff, A)

#define LF_SHMEM_AMO_DISTINCT(X, A) LF_SHMEM_SIGNED(X, A) LF_SHMEM_UNSIGNED(X, A)
#define LF_SHMEM_AMO(X, A) LF_SHMEM_AMO_DISTINCT(X, A) LF_SHMEM_ALIASES(X, A)

#define LF_SHMEM_EXTENDED_AMO_DISTINCT(X, A) LF_SHMEM_AMO_DISTINCT(X, A) LF_SHMEM_FLOATING(X, A)
#define LF_SHMEM_EXTENDED_AMO(X, A) LF_SHMEM_AMO(X, A) LF_SHMEM_FLOATING(X, A)

#define LF_SHMEM_BITWISE_AMO_DISTINCT(X, A) LF_SHMEM_UNSIGNED(X, A) LF_SHMEM_EXACT_SIGNED(X, A)
#define LF_SHMEM_BITWISE_AMO(X, A) LF_SHMEM_BITWISE_AMO_DISTINCT(X, A) LF_SHMEM_EXACT_UNSIGNED(X, A)

#define LF_SHMEM_WAIT_DISTINCT(X, A) LF_SHMEM_AMO_DISTINCT(X, A) LF_SHMEM_SHORT(X, A)
#define LF_SHMEM_WAIT(X, A) LF_SHMEM_AMO(X, A) LF_SHMEM_SHORT(X, A)

#define LF_SHMEM_RMA_DISTINCT(X, A) \
  LF_SHMEM_WAIT_DISTINCT(X, A) LF_SHMEM_REAL(X, A) \
  X(char, _char, A) X(signed char, _schar, A) X(unsigned char, _uchar, A)
#define LF_SHMEM_RMA(X, A) \
  LF_SHMEM_RMA_DISTINCT(X, A) LF_SHMEM_ALIASES(X, A) \
  LF_SHMEM_NARROW_SIGNED(X, A) LF_SHMEM_NARROW_UNSIGNED(X, A)

#define LF_SHMEM_ARITHMETIC_DISTINCT(X, A) LF_SHMEM_RMA_DISTINCT(X, A) LF_SHMEM_COMPLEX(X, A)
#define LF_SHMEM_ARITHMETIC(X, A) LF_SHMEM_RMA(X, A) LF_SHMEM_COMPLEX(X, A)

#define LF_SHMEM_BITWISE_DISTINCT(X, A) \
  LF_SHMEM_BITWISE_AMO_DISTINCT(X, A) LF_SHMEM_NARROW_SIGNED(X, A) \
  X(unsigned char, _uchar, A) X(unsigned short, _ushort, A)
#define LF_SHMEM_BITWISE(X, A) \
  LF_SHMEM_BITWISE_DISTINCT(X, A) LF_SHMEM_EXACT_UNSIGNED(X, A) LF_SHMEM_NARROW_UNSIGNED(X, A) \
  X(size_t, _size, A)

/* The types of the deprecated calls. */
#define LF_SHMEM_OLD_EXTENDED_AMO(X, A) LF_SHMEM_SIGNED(X, A) LF_SHMEM_FLOATING(X, A)
#define LF_SHMEM_OLD_INTEGER(X, A) LF_SHMEM_SIGNED(X, A) X(short, _short, A)
#define LF_SHMEM_OLD_ORDERED(X, A) LF_SHMEM_OLD_INTEGER(X, A) LF_SHMEM_REAL(X, A)
#define LF_SHMEM_OLD_ARITHMETIC(X, A) LF_SHMEM_OLD_ORDERED(X, A) LF_SHMEM_COMPLEX(X, A)

/* The sized calls, as X(BITS). */
#define LF_SHMEM_SIZES(X) X(8) X(16) X(32) X(64) X(128)
#define LF_SHMEM_OLD_SIZES(X) X(32) X(64)
/* clang-format on */

#endif
