// Teams, active sets, and contexts, which here only number PEs by their team.
#include "teams.hpp"

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

namespace landfall::shmem {
namespace {

template <class Handle, class Value>
class Handles {
 public:
  explicit Handles(const char* kind) : kind_(kind) {}

  Handle add(Value value) {
    const std::scoped_lock lock(mutex_);
    const auto handle = reinterpret_cast<Handle>(next_++);
    values_.emplace(handle, std::move(value));
    return handle;
  }
  Value at(Handle handle) {
    const std::scoped_lock lock(mutex_);
    return find(handle)->second;
  }
  void remove(Handle handle) {
    const std::scoped_lock lock(mutex_);
    values_.erase(find(handle));
  }
  void clear() {
    const std::scoped_lock lock(mutex_);
    values_.clear();
  }

 private:
  auto find(Handle handle) {
    const auto found = values_.find(handle);
    if (found == values_.end()) refuse("the {} is invalid or was destroyed", kind_);
    return found;
  }

  const char* kind_;
  std::mutex mutex_;
  std::map<Handle, Value> values_;
  std::uintptr_t next_ = 3;  // After the predefined handles.
};

struct SplitTeam {
  Team team;
  int contexts;
};

struct Registry {
  Handles<shmem_team_t, SplitTeam> teams{"team"};
  Handles<shmem_ctx_t, shmem_team_t> contexts{"context"};
  std::mutex mutex;  ///< For the teams that are made at their first use.
  std::map<ActiveSet, Team> active_sets;
  std::optional<Team> shared;
};

/// Never destroyed, since exit handlers may still make calls.
Registry& registry() {
  static auto* const instance = new Registry;
  return *instance;
}

bool is_predefined(shmem_team_t team) {
  return team == SHMEM_TEAM_WORLD || team == SHMEM_TEAM_SHARED;
}

/// start, start + stride, ..., or nothing unless these are `size` different members of `parent`.
std::vector<int> strided_members(const Team& parent, int start, std::int64_t stride, int size) {
  if (size < 1 || size > parent.size() || (stride == 0 && size > 1)) return {};
  std::vector<int> members;
  for (std::int64_t member = start; std::ssize(members) < size; member += stride) {
    if (member < 0 || member >= parent.size()) return {};
    members.push_back(static_cast<int>(member));
  }
  return members;
}

Team team_of(const ActiveSet& set) {
  const Team& world = job().world();
  if (set == ActiveSet{0, 0, world.size()}) return world;
  const std::scoped_lock lock(registry().mutex);
  auto& known = registry().active_sets;
  if (const auto found = known.find(set); found != known.end()) return found->second;

  const std::int64_t stride =
      set.log_stride >= 0 && set.log_stride < 32 ? 1LL << set.log_stride : 0;
  const std::vector<int> members = strided_members(world, set.start, stride, set.size);
  if (std::ranges::find(members, world.rank()) == members.end()) {
    refuse("PE_start {}, logPE_stride {} and PE_size {} {}", set.start, set.log_stride, set.size,
           members.empty() ? fmt::format("are no active set of {} PEs", world.size())
                           : "leave out the calling PE");
  }
  return known.emplace(set, world.subset(members, set.log_stride)).first->second;
}

/// The PEs that shmem_ptr reaches. Never the world itself, which another thread may be using.
Team shared_team() {
  const std::scoped_lock lock(registry().mutex);
  std::optional<Team>& team = registry().shared;
  if (!team) team = job().world().subset(std::array{job().rank()});
  return *team;
}

Team team_of(shmem_team_t handle) {
  const Team& world = job().world();
  if (handle == SHMEM_TEAM_WORLD) return world;
  if (handle == SHMEM_TEAM_SHARED) return shared_team();
  return registry().teams.at(handle).team;
}

shmem_team_t team_behind(shmem_ctx_t context) {
  return context == SHMEM_CTX_DEFAULT ? SHMEM_TEAM_WORLD : registry().contexts.at(context);
}

shmem_team_t split(const Team& parent, int colour, int key, const shmem_team_config_t* config,
                   long mask) {
  const bool configured = (mask & SHMEM_TEAM_NUM_CONTEXTS) != 0;
  if (configured && config == nullptr) refuse("config is NULL, but config_mask is not 0");
  const std::optional<Team> team = parent.split(colour, key);
  if (!team) return SHMEM_TEAM_INVALID;
  return registry().teams.add({*team, configured ? config->num_contexts : 0});
}

}  // namespace

void forget_teams() {
  registry().teams.clear();
  registry().contexts.clear();
  registry().active_sets.clear();
  registry().shared.reset();
}

void check_context(const char* call, shmem_ctx_t context) {
  if (context == SHMEM_CTX_INVALID || context == SHMEM_CTX_DEFAULT) return;
  guarded(call, [&] { team_of(team_behind(context)); });
}

Team Members::team() const {
  return std::visit([](const auto& which) { return team_of(which); }, group);
}

int Target::world_rank() const {
  const auto translate = [&](const Team& team) {
    if (pe < 0 || pe >= team.size()) refuse("pe is {}, outside 0 to {}", pe, team.size() - 1);
    return team.world_rank(pe);
  };
  if (context == SHMEM_CTX_DEFAULT) return translate(job().world());
  return translate(team_of(team_behind(context)));
}

}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global
using landfall::Team;

int shmem_team_my_pe(shmem_team_t team) {
  if (team == SHMEM_TEAM_INVALID) return -1;
  return guarded(__func__, [&] { return team_of(team).rank(); });
}

int shmem_team_n_pes(shmem_team_t team) {
  if (team == SHMEM_TEAM_INVALID) return -1;
  return guarded(__func__, [&] { return team_of(team).size(); });
}

int shmem_team_get_config(shmem_team_t team, long config_mask, shmem_team_config_t* config) {
  if (team == SHMEM_TEAM_INVALID) return -1;
  if ((config_mask & SHMEM_TEAM_NUM_CONTEXTS) == 0) return 0;
  return guarded(__func__, [&] {
    if (config == nullptr) refuse("config is NULL, but config_mask is not 0");
    config->num_contexts = is_predefined(team) ? 0 : registry().teams.at(team).contexts;
    return 0;
  });
}

int shmem_team_translate_pe(shmem_team_t src_team, int src_pe, shmem_team_t dest_team) {
  if (src_team == SHMEM_TEAM_INVALID || dest_team == SHMEM_TEAM_INVALID) return -1;
  return guarded(__func__, [&] {
    const Team from = team_of(src_team);
    const Team to = team_of(dest_team);
    if (src_pe < 0 || src_pe >= from.size()) return -1;
    // Every OpenSHMEM team is a strided subset of the world.
    const int stride = to.size() > 1 ? to.world_rank(1) - to.world_rank(0) : 1;
    const int distance = from.world_rank(src_pe) - to.world_rank(0);
    const int pe = distance / stride;
    return distance % stride == 0 && pe >= 0 && pe < to.size() ? pe : -1;
  });
}

int shmem_team_split_strided(shmem_team_t parent_team, int start, int stride, int size,
                             const shmem_team_config_t* config, long config_mask,
                             shmem_team_t* new_team) {
  *new_team = SHMEM_TEAM_INVALID;
  if (parent_team == SHMEM_TEAM_INVALID) return -1;
  return guarded(__func__, [&] {
    const Team parent = team_of(parent_team);
    const std::vector<int> members = strided_members(parent, start, stride, size);
    if (members.empty()) return -1;
    const auto key = static_cast<int>(std::ranges::find(members, parent.rank()) - members.begin());
    *new_team = split(parent, key < size ? 0 : -1, key, config, config_mask);
    return 0;
  });
}

int shmem_team_split_2d(shmem_team_t parent_team, int xrange,
                        const shmem_team_config_t* xaxis_config, long xaxis_mask,
                        shmem_team_t* xaxis_team, const shmem_team_config_t* yaxis_config,
                        long yaxis_mask, shmem_team_t* yaxis_team) {
  *xaxis_team = *yaxis_team = SHMEM_TEAM_INVALID;
  if (parent_team == SHMEM_TEAM_INVALID || xrange < 1) return -1;
  return guarded(__func__, [&] {
    const Team parent = team_of(parent_team);
    const int x = parent.rank() % xrange;
    const int y = parent.rank() / xrange;
    *xaxis_team = split(parent, y, x, xaxis_config, xaxis_mask);
    *yaxis_team = split(parent, x, y, yaxis_config, yaxis_mask);
    return 0;
  });
}

void shmem_team_destroy(shmem_team_t team) {
  if (team == SHMEM_TEAM_INVALID || is_exiting()) return;
  guarded(__func__, [&] {
    if (is_predefined(team)) refuse("a predefined team cannot be destroyed");
    job().flush_all();  // The team's contexts end with it.
    registry().teams.remove(team);
  });
}

int shmem_ctx_create(long options, shmem_ctx_t* ctx) {
  return shmem_team_create_ctx(SHMEM_TEAM_WORLD, options, ctx);
}

int shmem_team_create_ctx(shmem_team_t team, long /*options*/, shmem_ctx_t* ctx) {
  *ctx = SHMEM_CTX_INVALID;
  if (team == SHMEM_TEAM_INVALID) return -1;
  return guarded(__func__, [&] {
    team_of(team);
    *ctx = registry().contexts.add(team);
    return 0;
  });
}

void shmem_ctx_destroy(shmem_ctx_t ctx) {
  if (ctx == SHMEM_CTX_INVALID || is_exiting()) return;
  guarded(__func__, [&] {
    job().flush_all();
    registry().contexts.remove(ctx);
  });
}

int shmem_ctx_get_team(shmem_ctx_t ctx, shmem_team_t* team) {
  *team = SHMEM_TEAM_INVALID;
  if (ctx == SHMEM_CTX_INVALID) return -1;
  *team = guarded(__func__, [&] { return team_behind(ctx); });
  return 0;
}

// Sessions are hints to batch, and Landfall never makes one put wait for another.
void shmem_ctx_session_start(shmem_ctx_t ctx, long /*options*/,
                             const shmem_ctx_session_config_t* /*config*/, long /*config_mask*/) {
  check_context(__func__, ctx);
}

void shmem_ctx_session_stop(shmem_ctx_t ctx) { check_context(__func__, ctx); }
