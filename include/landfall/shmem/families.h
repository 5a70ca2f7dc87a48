/* Part of <shmem.h>: the calls that exist once for each type or size. */
#ifndef LANDFALL_SHMEM_FAMILIES_H
#define LANDFALL_SHMEM_FAMILIES_H

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types */
/* clang-format off */

/* Declares shmem_NAME, and shmem_ctx_NAME, which takes a context first. */
#define LF_SHMEM_WITH_CTX(RESULT, NAME, ...) \
  RESULT shmem##NAME(__VA_ARGS__); \
  RESULT shmem_ctx##NAME(shmem_ctx_t ctx, __VA_ARGS__);
#define LF_SHMEM_ACTIVE_SET int PE_start, int logPE_stride, int PE_size

/* Puts and gets. */

#define LF_SHMEM_CONTIGUOUS(T, PUT, GET) \
  LF_SHMEM_WITH_CTX(void, PUT, T* dest, const T* source, size_t nelems, int pe) \
  LF_SHMEM_WITH_CTX(void, GET, T* dest, const T* source, size_t nelems, int pe) \
  LF_SHMEM_WITH_CTX(void, PUT##_nbi, T* dest, const T* source, size_t nelems, int pe) \
  LF_SHMEM_WITH_CTX(void, GET##_nbi, T* dest, const T* source, size_t nelems, int pe) \
  LF_SHMEM_WITH_CTX(void, PUT##_signal, T* dest, const T* source, size_t nelems, \
                    uint64_t* sig_addr, uint64_t signal, int sig_op, int pe) \
  LF_SHMEM_WITH_CTX(void, PUT##_signal_nbi, T* dest, const T* source, size_t nelems, \
                    uint64_t* sig_addr, uint64_t signal, int sig_op, int pe)
#define LF_SHMEM_STRIDED(T, ELEMENTS, BLOCKS) \
  LF_SHMEM_WITH_CTX(void, ELEMENTS, T* dest, const T* source, ptrdiff_t dst, ptrdiff_t sst, \
                    size_t nelems, int pe) \
  LF_SHMEM_WITH_CTX(void, BLOCKS, T* dest, const T* source, ptrdiff_t dst, ptrdiff_t sst, \
                    size_t bsize, size_t nblocks, int pe)
#define LF_SHMEM_TYPED_RMA(T, N, A) \
  LF_SHMEM_CONTIGUOUS(T, N##_put, N##_get) \
  LF_SHMEM_STRIDED(T, N##_iput, N##_ibput) \
  LF_SHMEM_STRIDED(T, N##_iget, N##_ibget) \
  LF_SHMEM_WITH_CTX(void, N##_p, T* dest, T value, int pe) \
  LF_SHMEM_WITH_CTX(T, N##_g, const T* source, int pe)
#define LF_SHMEM_SIZED_RMA(BITS) \
  LF_SHMEM_CONTIGUOUS(void, _put##BITS, _get##BITS) \
  LF_SHMEM_STRIDED(void, _iput##BITS, _ibput##BITS) \
  LF_SHMEM_STRIDED(void, _iget##BITS, _ibget##BITS)
LF_SHMEM_RMA(LF_SHMEM_TYPED_RMA, )
LF_SHMEM_SIZES(LF_SHMEM_SIZED_RMA)
LF_SHMEM_CONTIGUOUS(void, _putmem, _getmem)

/* Atomics. */

#define LF_SHMEM_UPDATE(T, N, OP) \
  LF_SHMEM_WITH_CTX(void, N##_atomic##OP, T* dest, T value, int pe) \
  LF_SHMEM_WITH_CTX(T, N##_atomic_fetch##OP, T* dest, T value, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_fetch##OP##_nbi, T* fetch, T* dest, T value, int pe)
#define LF_SHMEM_COUNT_AND_COMPARE(T, N, A) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_inc, T* dest, int pe) \
  LF_SHMEM_WITH_CTX(T, N##_atomic_fetch_inc, T* dest, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_fetch_inc_nbi, T* fetch, T* dest, int pe) \
  LF_SHMEM_WITH_CTX(T, N##_atomic_compare_swap, T* dest, T cond, T value, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_compare_swap_nbi, T* fetch, T* dest, T cond, T value, int pe)
#define LF_SHMEM_FETCH_SET_SWAP(T, N, A) \
  LF_SHMEM_WITH_CTX(T, N##_atomic_fetch, const T* source, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_fetch_nbi, T* fetch, const T* source, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_set, T* dest, T value, int pe) \
  LF_SHMEM_WITH_CTX(T, N##_atomic_swap, T* dest, T value, int pe) \
  LF_SHMEM_WITH_CTX(void, N##_atomic_swap_nbi, T* fetch, T* dest, T value, int pe)
LF_SHMEM_AMO(LF_SHMEM_UPDATE, _add)
LF_SHMEM_BITWISE_AMO(LF_SHMEM_UPDATE, _and)
LF_SHMEM_BITWISE_AMO(LF_SHMEM_UPDATE, _or)
LF_SHMEM_BITWISE_AMO(LF_SHMEM_UPDATE, _xor)
LF_SHMEM_AMO(LF_SHMEM_COUNT_AND_COMPARE, )
LF_SHMEM_EXTENDED_AMO(LF_SHMEM_FETCH_SET_SWAP, )

#define LF_SHMEM_OLD_COUNT_AND_COMPARE(T, N, A) \
  void shmem##N##_add(T* dest, T value, int pe); \
  T shmem##N##_fadd(T* dest, T value, int pe); \
  void shmem##N##_inc(T* dest, int pe); \
  T shmem##N##_finc(T* dest, int pe); \
  T shmem##N##_cswap(T* dest, T cond, T value, int pe);
#define LF_SHMEM_OLD_FETCH_SET_SWAP(T, N, A) \
  T shmem##N##_fetch(const T* source, int pe); \
  void shmem##N##_set(T* dest, T value, int pe); \
  T shmem##N##_swap(T* dest, T value, int pe);
LF_SHMEM_SIGNED(LF_SHMEM_OLD_COUNT_AND_COMPARE, )
LF_SHMEM_OLD_EXTENDED_AMO(LF_SHMEM_OLD_FETCH_SET_SWAP, )

/* Waits and tests. They take volatile words too, as in the versions before 1.4. */

#define LF_SHMEM_WAIT_FOR_ONE(T, N, A) \
  void shmem##N##_wait_until(volatile T* ivar, int cmp, T cmp_value); \
  int shmem##N##_test(volatile T* ivar, int cmp, T cmp_value);
#define LF_SHMEM_WAIT_FOR_SET(T, N, FORM, VALUES) \
  void shmem##N##_wait_until_all##FORM(T* ivars, size_t nelems, const int* status, int cmp, VALUES); \
  size_t shmem##N##_wait_until_any##FORM(T* ivars, size_t nelems, const int* status, int cmp, \
                                         VALUES); \
  size_t shmem##N##_wait_until_some##FORM(T* ivars, size_t nelems, size_t* indices, \
                                          const int* status, int cmp, VALUES); \
  int shmem##N##_test_all##FORM(T* ivars, size_t nelems, const int* status, int cmp, VALUES); \
  size_t shmem##N##_test_any##FORM(T* ivars, size_t nelems, const int* status, int cmp, VALUES); \
  size_t shmem##N##_test_some##FORM(T* ivars, size_t nelems, size_t* indices, const int* status, \
                                    int cmp, VALUES);
#define LF_SHMEM_WAIT_FOR_MANY(T, N, A) \
  LF_SHMEM_WAIT_FOR_SET(T, N, , T cmp_value) \
  LF_SHMEM_WAIT_FOR_SET(T, N, _vector, const T* cmp_values)
#define LF_SHMEM_OLD_WAIT(T, N, A) void shmem##N##_wait(volatile T* ivar, T cmp_value);
LF_SHMEM_WAIT(LF_SHMEM_WAIT_FOR_ONE, )
LF_SHMEM_WAIT(LF_SHMEM_WAIT_FOR_MANY, )
LF_SHMEM_OLD_INTEGER(LF_SHMEM_OLD_WAIT, )

/* Collectives that move data. */

#define LF_SHMEM_MOVE(T, N, MEM) \
  int shmem##N##_alltoall##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems); \
  int shmem##N##_alltoalls##MEM(shmem_team_t team, T* dest, const T* source, ptrdiff_t dst, \
                                ptrdiff_t sst, size_t nelems); \
  int shmem##N##_broadcast##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems, \
                                int PE_root); \
  int shmem##N##_collect##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems); \
  int shmem##N##_fcollect##MEM(shmem_team_t team, T* dest, const T* source, size_t nelems);
#define LF_SHMEM_OLD_MOVE(BITS) \
  void shmem_alltoall##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET, \
                            long* pSync); \
  void shmem_alltoalls##BITS(void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst, \
                             size_t nelems, LF_SHMEM_ACTIVE_SET, long* pSync); \
  void shmem_broadcast##BITS(void* dest, const void* source, size_t nelems, int PE_root, \
                             LF_SHMEM_ACTIVE_SET, long* pSync); \
  void shmem_collect##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET, \
                           long* pSync); \
  void shmem_fcollect##BITS(void* dest, const void* source, size_t nelems, LF_SHMEM_ACTIVE_SET, \
                            long* pSync);
LF_SHMEM_RMA(LF_SHMEM_MOVE, )
LF_SHMEM_MOVE(void, , mem)
LF_SHMEM_OLD_SIZES(LF_SHMEM_OLD_MOVE)

/* Reductions and scans. */

#define LF_SHMEM_COMBINE(T, N, OP) \
  int shmem##N##OP(shmem_team_t team, T* dest, const T* source, size_t nreduce);
LF_SHMEM_BITWISE(LF_SHMEM_COMBINE, _and_reduce)
LF_SHMEM_BITWISE(LF_SHMEM_COMBINE, _or_reduce)
LF_SHMEM_BITWISE(LF_SHMEM_COMBINE, _xor_reduce)
LF_SHMEM_RMA(LF_SHMEM_COMBINE, _max_reduce)
LF_SHMEM_RMA(LF_SHMEM_COMBINE, _min_reduce)
LF_SHMEM_ARITHMETIC(LF_SHMEM_COMBINE, _sum_reduce)
LF_SHMEM_ARITHMETIC(LF_SHMEM_COMBINE, _prod_reduce)
LF_SHMEM_ARITHMETIC(LF_SHMEM_COMBINE, _sum_inscan)
LF_SHMEM_ARITHMETIC(LF_SHMEM_COMBINE, _sum_exscan)

#define LF_SHMEM_TO_ALL(T, N, OP) \
  void shmem##N##OP##_to_all(T* dest, const T* source, int nreduce, LF_SHMEM_ACTIVE_SET, T* pWrk, \
                             long* pSync);
LF_SHMEM_OLD_INTEGER(LF_SHMEM_TO_ALL, _and)
LF_SHMEM_OLD_INTEGER(LF_SHMEM_TO_ALL, _or)
LF_SHMEM_OLD_INTEGER(LF_SHMEM_TO_ALL, _xor)
LF_SHMEM_OLD_ORDERED(LF_SHMEM_TO_ALL, _max)
LF_SHMEM_OLD_ORDERED(LF_SHMEM_TO_ALL, _min)
LF_SHMEM_OLD_ARITHMETIC(LF_SHMEM_TO_ALL, _sum)
LF_SHMEM_OLD_ARITHMETIC(LF_SHMEM_TO_ALL, _prod)

/* clang-format on */
/* NOLINTEND(bugprone-macro-parentheses) */

#endif
