/* Part of <shmem.h>: the type-generic calls of C11. A type that has no call does not compile. */
#ifndef LANDFALL_SHMEM_GENERIC_H
#define LANDFALL_SHMEM_GENERIC_H

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types */
/* clang-format off */
#define LF_SHMEM_FIRST(a, ...) (a)
#define LF_SHMEM_SECOND(a, b, ...) (b)
#define LF_SHMEM_CASE(T, N, OP) , T: shmem##N##OP
#define LF_SHMEM_CTX_CASE(T, N, OP) , T: shmem_ctx##N##OP
#define LF_SHMEM_IF_CTX(WITH, WITHOUT, ...) \
  _Generic(LF_SHMEM_FIRST(__VA_ARGS__, 0), shmem_ctx_t: WITH, default: WITHOUT)
#define LF_SHMEM_AFTER_CTX(...) \
  LF_SHMEM_IF_CTX(LF_SHMEM_SECOND(__VA_ARGS__, 0), LF_SHMEM_FIRST(__VA_ARGS__, 0), __VA_ARGS__)

/* Each chooses by what the first pointer points to: at the front, after a team, or after an
 * optional context. */
#define LF_SHMEM_PLAIN(TYPES, OP, ...) \
  _Generic(*LF_SHMEM_FIRST(__VA_ARGS__, 0) TYPES(LF_SHMEM_CASE, OP))(__VA_ARGS__)
#define LF_SHMEM_ON_TEAM(TYPES, OP, ...) \
  _Generic(*LF_SHMEM_SECOND(__VA_ARGS__, 0) TYPES(LF_SHMEM_CASE, OP))(__VA_ARGS__)
#define LF_SHMEM_ON_CTX(TYPES, OP, ...) \
  LF_SHMEM_IF_CTX(_Generic(*LF_SHMEM_AFTER_CTX(__VA_ARGS__) TYPES(LF_SHMEM_CTX_CASE, OP)), \
                  _Generic(*LF_SHMEM_AFTER_CTX(__VA_ARGS__) TYPES(LF_SHMEM_CASE, OP)), \
                  __VA_ARGS__)(__VA_ARGS__)

#define shmem_put(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _put, __VA_ARGS__)
#define shmem_put_nbi(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _put_nbi, __VA_ARGS__)
#define shmem_put_signal(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _put_signal, __VA_ARGS__)
#define shmem_put_signal_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _put_signal_nbi, __VA_ARGS__)
#define shmem_p(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _p, __VA_ARGS__)
#define shmem_iput(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _iput, __VA_ARGS__)
#define shmem_ibput(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _ibput, __VA_ARGS__)
#define shmem_get(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _get, __VA_ARGS__)
#define shmem_get_nbi(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _get_nbi, __VA_ARGS__)
#define shmem_g(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _g, __VA_ARGS__)
#define shmem_iget(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _iget, __VA_ARGS__)
#define shmem_ibget(...) LF_SHMEM_ON_CTX(LF_SHMEM_RMA_DISTINCT, _ibget, __VA_ARGS__)

#define shmem_atomic_add(...) LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_add, __VA_ARGS__)
#define shmem_atomic_fetch_add(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_fetch_add, __VA_ARGS__)
#define shmem_atomic_fetch_add_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_fetch_add_nbi, __VA_ARGS__)
#define shmem_atomic_inc(...) LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_inc, __VA_ARGS__)
#define shmem_atomic_fetch_inc(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_fetch_inc, __VA_ARGS__)
#define shmem_atomic_fetch_inc_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_fetch_inc_nbi, __VA_ARGS__)
#define shmem_atomic_compare_swap(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_compare_swap, __VA_ARGS__)
#define shmem_atomic_compare_swap_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_AMO_DISTINCT, _atomic_compare_swap_nbi, __VA_ARGS__)

#define shmem_atomic_fetch(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_EXTENDED_AMO_DISTINCT, _atomic_fetch, __VA_ARGS__)
#define shmem_atomic_fetch_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_EXTENDED_AMO_DISTINCT, _atomic_fetch_nbi, __VA_ARGS__)
#define shmem_atomic_set(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_EXTENDED_AMO_DISTINCT, _atomic_set, __VA_ARGS__)
#define shmem_atomic_swap(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_EXTENDED_AMO_DISTINCT, _atomic_swap, __VA_ARGS__)
#define shmem_atomic_swap_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_EXTENDED_AMO_DISTINCT, _atomic_swap_nbi, __VA_ARGS__)

#define shmem_atomic_and(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_and, __VA_ARGS__)
#define shmem_atomic_or(...) LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_or, __VA_ARGS__)
#define shmem_atomic_xor(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_xor, __VA_ARGS__)
#define shmem_atomic_fetch_and(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_and, __VA_ARGS__)
#define shmem_atomic_fetch_and_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_and_nbi, __VA_ARGS__)
#define shmem_atomic_fetch_or(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_or, __VA_ARGS__)
#define shmem_atomic_fetch_or_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_or_nbi, __VA_ARGS__)
#define shmem_atomic_fetch_xor(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_xor, __VA_ARGS__)
#define shmem_atomic_fetch_xor_nbi(...) \
  LF_SHMEM_ON_CTX(LF_SHMEM_BITWISE_AMO_DISTINCT, _atomic_fetch_xor_nbi, __VA_ARGS__)

#define shmem_add(...) LF_SHMEM_PLAIN(LF_SHMEM_SIGNED, _add, __VA_ARGS__)
#define shmem_fadd(...) LF_SHMEM_PLAIN(LF_SHMEM_SIGNED, _fadd, __VA_ARGS__)
#define shmem_inc(...) LF_SHMEM_PLAIN(LF_SHMEM_SIGNED, _inc, __VA_ARGS__)
#define shmem_finc(...) LF_SHMEM_PLAIN(LF_SHMEM_SIGNED, _finc, __VA_ARGS__)
#define shmem_cswap(...) LF_SHMEM_PLAIN(LF_SHMEM_SIGNED, _cswap, __VA_ARGS__)

#define shmem_fetch(...) LF_SHMEM_PLAIN(LF_SHMEM_OLD_EXTENDED_AMO, _fetch, __VA_ARGS__)
#define shmem_set(...) LF_SHMEM_PLAIN(LF_SHMEM_OLD_EXTENDED_AMO, _set, __VA_ARGS__)
#define shmem_swap(...) LF_SHMEM_PLAIN(LF_SHMEM_OLD_EXTENDED_AMO, _swap, __VA_ARGS__)

#define shmem_wait_until(...) LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until, __VA_ARGS__)
#define shmem_wait_until_all(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_all, __VA_ARGS__)
#define shmem_wait_until_all_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_all_vector, __VA_ARGS__)
#define shmem_wait_until_any(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_any, __VA_ARGS__)
#define shmem_wait_until_any_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_any_vector, __VA_ARGS__)
#define shmem_wait_until_some(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_some, __VA_ARGS__)
#define shmem_wait_until_some_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _wait_until_some_vector, __VA_ARGS__)
#define shmem_test(...) LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test, __VA_ARGS__)
#define shmem_test_all(...) LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_all, __VA_ARGS__)
#define shmem_test_all_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_all_vector, __VA_ARGS__)
#define shmem_test_any(...) LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_any, __VA_ARGS__)
#define shmem_test_any_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_any_vector, __VA_ARGS__)
#define shmem_test_some(...) LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_some, __VA_ARGS__)
#define shmem_test_some_vector(...) \
  LF_SHMEM_PLAIN(LF_SHMEM_WAIT_DISTINCT, _test_some_vector, __VA_ARGS__)

#define shmem_alltoall(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _alltoall, __VA_ARGS__)
#define shmem_alltoalls(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _alltoalls, __VA_ARGS__)
#define shmem_broadcast(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _broadcast, __VA_ARGS__)
#define shmem_collect(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _collect, __VA_ARGS__)
#define shmem_fcollect(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _fcollect, __VA_ARGS__)
#define shmem_max_reduce(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _max_reduce, __VA_ARGS__)
#define shmem_min_reduce(...) LF_SHMEM_ON_TEAM(LF_SHMEM_RMA_DISTINCT, _min_reduce, __VA_ARGS__)

#define shmem_and_reduce(...) LF_SHMEM_ON_TEAM(LF_SHMEM_BITWISE_DISTINCT, _and_reduce, __VA_ARGS__)
#define shmem_or_reduce(...) LF_SHMEM_ON_TEAM(LF_SHMEM_BITWISE_DISTINCT, _or_reduce, __VA_ARGS__)
#define shmem_xor_reduce(...) LF_SHMEM_ON_TEAM(LF_SHMEM_BITWISE_DISTINCT, _xor_reduce, __VA_ARGS__)

#define shmem_sum_reduce(...) \
  LF_SHMEM_ON_TEAM(LF_SHMEM_ARITHMETIC_DISTINCT, _sum_reduce, __VA_ARGS__)
#define shmem_prod_reduce(...) \
  LF_SHMEM_ON_TEAM(LF_SHMEM_ARITHMETIC_DISTINCT, _prod_reduce, __VA_ARGS__)
#define shmem_sum_inscan(...) \
  LF_SHMEM_ON_TEAM(LF_SHMEM_ARITHMETIC_DISTINCT, _sum_inscan, __VA_ARGS__)
#define shmem_sum_exscan(...) \
  LF_SHMEM_ON_TEAM(LF_SHMEM_ARITHMETIC_DISTINCT, _sum_exscan, __VA_ARGS__)

#define shmem_signal_add(...) \
  LF_SHMEM_IF_CTX(shmem_ctx_signal_add, shmem_signal_add, __VA_ARGS__)(__VA_ARGS__)
#define shmem_signal_set(...) \
  LF_SHMEM_IF_CTX(shmem_ctx_signal_set, shmem_signal_set, __VA_ARGS__)(__VA_ARGS__)
#define shmem_sync(...) \
  _Generic(LF_SHMEM_FIRST(__VA_ARGS__, 0), shmem_team_t: shmem_team_sync, \
           default: shmem_sync)(__VA_ARGS__)
/* clang-format on */
/* NOLINTEND(bugprone-macro-parentheses) */

#endif
