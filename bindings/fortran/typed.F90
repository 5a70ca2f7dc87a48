! Fortran has no templates. One module for each element type includes the same text, and the module
! `landfall` merges their generic names, so the compiler checks that send and receive agree in type.

module landfall_i8
#define ELEMENT integer(c_int8_t)
#define SCALAR LF_I8
#define PARTS 1
#include "typed.inc"
end module

module landfall_i16
#define ELEMENT integer(c_int16_t)
#define SCALAR LF_I16
#define PARTS 1
#include "typed.inc"
end module

module landfall_i32
#define ELEMENT integer(c_int32_t)
#define SCALAR LF_I32
#define PARTS 1
#include "typed.inc"
end module

module landfall_i64
#define ELEMENT integer(c_int64_t)
#define SCALAR LF_I64
#define PARTS 1
#include "typed.inc"
end module

module landfall_f32
#define ELEMENT real(c_float)
#define SCALAR LF_F32
#define PARTS 1
#include "typed.inc"
end module

module landfall_f64
#define ELEMENT real(c_double)
#define SCALAR LF_F64
#define PARTS 1
#include "typed.inc"
end module

module landfall_c32
#define ELEMENT complex(c_float_complex)
#define SCALAR LF_F32
#define PARTS 2
#include "typed.inc"
end module

module landfall_c64
#define ELEMENT complex(c_double_complex)
#define SCALAR LF_F64
#define PARTS 2
#include "typed.inc"
end module

module landfall_word_32
#define WORD integer(c_int32_t)
#define SUFFIX "i32"
#include "words.inc"
end module

module landfall_word_64
#define WORD integer(c_int64_t)
#define SUFFIX "i64"
#include "words.inc"
end module
