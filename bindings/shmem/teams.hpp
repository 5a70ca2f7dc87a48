#pragma once

#include <string_view>
#include <variant>

#include "runtime.hpp"
#include "shmem.h"

namespace landfall::shmem {

struct ActiveSet {
  int start;
  int log_stride;
  int size;
  // NOLINTNEXTLINE(modernize-use-nullptr): a false alarm
  auto operator<=>(const ActiveSet&) const = default;
};

/// Who takes part in a collective, and the call's name for errors.
struct Members {
  const char* call;
  std::variant<shmem_team_t, ActiveSet> group;

  Team team() const;
};

/// A barrier inside a collective, before it copies its source or after it has filled its dest. The
/// name keeps it from being taken for the program's own barrier, or for another call's.
inline void meet(const Team& team, std::string_view name) {
  team.run({.pattern = Pattern::allgather, .tag = Tag(name)});
}

/// Where a one-sided call goes, and the call's name for errors.
struct Target {
  const char* call;
  shmem_ctx_t context;
  int pe;

  int world_rank() const;
};

/// Stops the program if the context or its team was destroyed.
void check_context(const char* call, shmem_ctx_t context);

/// Drops the teams and contexts of a job that is over. Their handles stay invalid.
void forget_teams();

}  // namespace landfall::shmem

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types and statements

/// Defines shmem_NAME and shmem_ctx_NAME. STATEMENT names the remote PE as `target`.
#define DEFINE_WITH_CTX(RESULT, NAME, STATEMENT, ...)     \
  RESULT shmem##NAME(__VA_ARGS__) {                       \
    const Target target{__func__, SHMEM_CTX_DEFAULT, pe}; \
    STATEMENT;                                            \
  }                                                       \
  RESULT shmem_ctx##NAME(shmem_ctx_t ctx, __VA_ARGS__) {  \
    const Target target{__func__, ctx, pe};               \
    STATEMENT;                                            \
  }

// NOLINTEND(bugprone-macro-parentheses)

/// The Members of a call that has the parameters LF_SHMEM_ACTIVE_SET.
#define THE_ACTIVE_SET (Members{__func__, ActiveSet{PE_start, logPE_stride, PE_size}})
