/* The specification's tables, apart from those in <shmem.h> so that a missing row there shows. */
#ifndef LANDFALL_TESTS_SHMEM_TYPES_H
#define LANDFALL_TESTS_SHMEM_TYPES_H

/* clang-format off */
#define BITWISE_AMO_TYPES(X, A) \
  X(unsigned int, _uint, A) X(unsigned long, _ulong, A) X(unsigned long long, _ulonglong, A) \
  X(int32_t, _int32, A) X(int64_t, _int64, A) X(uint32_t, _uint32, A) X(uint64_t, _uint64, A)
#define AMO_TYPES(X, A) \
  BITWISE_AMO_TYPES(X, A) X(int, _int, A) X(long, _long, A) X(long long, _longlong, A) \
  X(size_t, _size, A) X(ptrdiff_t, _ptrdiff, A)
#define EXTENDED_AMO_TYPES(X, A) AMO_TYPES(X, A) X(float, _float, A) X(double, _double, A)
#define WAIT_TYPES(X, A) AMO_TYPES(X, A) X(short, _short, A) X(unsigned short, _ushort, A)
#define NARROW_TYPES(X, A) \
  X(unsigned char, _uchar, A) X(unsigned short, _ushort, A) X(int8_t, _int8, A) \
  X(int16_t, _int16, A) X(uint8_t, _uint8, A) X(uint16_t, _uint16, A)
#define BITWISE_TYPES(X, A) BITWISE_AMO_TYPES(X, A) NARROW_TYPES(X, A) X(size_t, _size, A)
#define RMA_TYPES(X, A) \
  EXTENDED_AMO_TYPES(X, A) NARROW_TYPES(X, A) X(long double, _longdouble, A) X(char, _char, A) \
  X(signed char, _schar, A) X(short, _short, A)
#define ARITHMETIC_TYPES(X, A) \
  RMA_TYPES(X, A) X(float _Complex, _complexf, A) X(double _Complex, _complexd, A)
/* clang-format on */

/* Runs the check that a macro with the same arguments has defined. */
#define RUN(T, N, family) check##family##N();

#endif
