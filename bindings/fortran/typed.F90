! Fortran has no templates. One module for each element type includes the same text, and the module
! `landfall` merges their generic names, so the compiler checks that send and receive agree in type.

module landfall2_i8
#define ELEMENT integer(c_int8_t)
#define SCALAR LF_I8
#define PARTS 1
#define TAG "i8"
#include "typed.inc"
end module

module landfall2_i16
#define ELEMENT integer(c_int16_t)
#define SCALAR LF_I16
#define PARTS 1
#define TAG "i16"
#include "typed.inc"
end module

module landfall2_i32
#define ELEMENT integer(c_int32_t)
#define SCALAR LF_I32
#define PARTS 1
#define TAG "i32"
#include "typed.inc"
end module

module landfall2_i64
#define ELEMENT integer(c_int64_t)
#define SCALAR LF_I64
#define PARTS 1
#define TAG "i64"
#include "typed.inc"
end module

module landfall2_f32
#define ELEMENT real(c_float)
#define SCALAR LF_F32
#define PARTS 1
#define TAG "f32"
#include "typed.inc"
end module

module landfall2_f64
#define ELEMENT real(c_double)
#define SCALAR LF_F64
#define PARTS 1
#define TAG "f64"
#include "typed.inc"
end module

module landfall2_c32
#define ELEMENT complex(c_float_complex)
#define SCALAR LF_F32
#define PARTS 2
#define TAG "complex f32"
#include "typed.inc"
end module

module landfall2_c64
#define ELEMENT complex(c_double_complex)
#define SCALAR LF_F64
#define PARTS 2
#define TAG "complex f64"
#include "typed.inc"
end module

module landfall2_bytes
#define ELEMENT type(lf_bytes)
#define BYTES
#include "typed.inc"
end module

module landfall2_logical_8
#define ELEMENT logical(1)
#include "typed.inc"
end module

module landfall2_logical_16
#define ELEMENT logical(2)
#include "typed.inc"
end module

module landfall2_logical_32
#define ELEMENT logical(4)
#include "typed.inc"
end module

module landfall2_logical_64
#define ELEMENT logical(8)
#include "typed.inc"
end module

module landfall2_string
#define ELEMENT character(*)
#include "typed.inc"
end module

! The kinds that not every compiler or processor has.
module landfall2_wide_string
#ifdef __GFORTRAN__
#define ELEMENT character(*, 4)
#include "typed.inc"
#endif
end module

module landfall2_i128
#ifdef __GFC_INT_16__
#define ELEMENT integer(16)
#define SAVED_AS "i128"
#include "typed.inc"
#endif
end module

module landfall2_f80
#ifdef __GFC_REAL_10__
#define ELEMENT real(10)
#define SAVED_AS "w80"
#include "typed.inc"
#endif
end module

module landfall2_c80
#ifdef __GFC_REAL_10__
#define ELEMENT complex(10)
#define SAVED_AS "complex w80"
#include "typed.inc"
#endif
end module

module landfall2_f128
#ifdef __GFC_REAL_16__
#define ELEMENT real(16)
#define SAVED_AS "w128"
#include "typed.inc"
#endif
end module

module landfall2_c128
#ifdef __GFC_REAL_16__
#define ELEMENT complex(16)
#define SAVED_AS "complex w128"
#include "typed.inc"
#endif
end module

module landfall2_word_32
#define WORD integer(c_int32_t)
#define SUFFIX "i32"
#include "words.inc"
end module

module landfall2_word_64
#define WORD integer(c_int64_t)
#define SUFFIX "i64"
#include "words.inc"
end module
