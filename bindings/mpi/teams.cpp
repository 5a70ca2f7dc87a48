#include "teams.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "base/scope_exit.hpp"
#include "failure.hpp"
#include "interpose.hpp"

namespace landfall::mpi {

static thread_local bool is_opening_file = false;

class Teams::Entry {
 public:
  /// Ordered by how much is left to MPI.
  enum class Kind : std::uint8_t { of_world, of_session, without_team, of_file_layer };

  explicit Entry(std::uint64_t own_name, Kind own_kind = Kind::of_world)
      : name(own_name), kind(own_kind) {}

  /// Members make communicators from a parent in the same order, so they need no message to agree.
  std::shared_ptr<Entry> make_child() {
    // Team::subset adds each member to a name by hash_of(name, member), so this must differ.
    constexpr std::uint64_t kChild = ~std::uint64_t{0};
    return std::make_shared<Entry>(hash_of(name, kChild, ++children_),
                                   is_opening_file ? Kind::of_file_layer : kind);
  }

  const std::uint64_t name;
  const Kind kind;
  std::shared_ptr<Communicator> shared;  ///< From the first carried call on.

 private:
  std::uint64_t children_ = 0;
};

namespace {

using Attribute = std::shared_ptr<Teams::Entry>;
using Kind = Teams::Entry::Kind;

std::atomic<bool> has_session = false;
std::atomic<int> own_handlers = 0;
thread_local MPI_Comm duplicating = MPI_COMM_NULL;

/// Open MPI also runs this in MPI_Comm_create_group, which only some of the parent's members call.
int copy_attribute(MPI_Comm parent, int /*key*/, void* /*state*/, void* attribute, void* copy,
                   int* copied) try {
  *copied = parent == duplicating ? 1 : 0;
  if (*copied == 0) return MPI_SUCCESS;
  *static_cast<void**>(copy) = new Attribute((*static_cast<Attribute*>(attribute))->make_child());
  return MPI_SUCCESS;
} catch (const std::bad_alloc&) {
  return MPI_ERR_NO_MEM;
}

/// A communicator that this thread is freeing. Callbacks may free others, hence the chain.
struct Freeing {
  MPI_Comm communicator;
  Attribute entry;
  const Freeing* outer;
};
thread_local const Freeing* innermost = nullptr;

/// MPI_UNDEFINED stands for a process of another job, such as a spawned one.
std::vector<int> world_ranks_of(MPI_Comm communicator) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  int size = 0;
  check(PMPI_Comm_size(communicator, &size));
  check(PMPI_Comm_group(communicator, &group));
  check(PMPI_Comm_group(MPI_COMM_WORLD, &world));
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<int> world_ranks(size);
  check(PMPI_Group_translate_ranks(group, size, ranks.data(), world, world_ranks.data()));
  check(PMPI_Group_free(&group));
  check(PMPI_Group_free(&world));
  return world_ranks;
}

}  // namespace

Series Series::copy(std::uint64_t number) const {
  std::vector<int> members(team.size());
  std::iota(members.begin(), members.end(), 0);
  return {team, members, ~number};
}

Series Series::make_persistent() {
  Series made = copy(2 * persistent_calls_ + 1);
  ++persistent_calls_;
  return made;
}

Communicator::~Communicator() {
  MPI_Comm handle = handle_;
  if (has_stand_in_) LANDFALL_OWN(MPI_Comm_free)(&handle);
  if (has_own_handler_) --own_handlers;
}

void Communicator::note_handler() {
  const bool is_own = !errors_are_fatal(handle_);
  if (has_own_handler_.exchange(is_own) != is_own) own_handlers += is_own ? 1 : -1;
}

bool Communicator::any_has_own_handler() { return own_handlers > 0; }

std::uint64_t Communicator::name_of_next_call() const {
  return hash_of(name_, series.calls(), series.persistent_calls());
}

void Communicator::stand_in(OwnSelf& self, MPI_Errhandler handler) {
  if (has_stand_in_) return;
  handle_ = self.make_with(handler);
  has_stand_in_ = true;
}

// The predefined communicators' entries are kept here too: MPI_Finalize deletes attributes early.
Teams::Teams(Job& job, OwnSelf& own_self)
    : job_(job),
      own_self_(own_self),
      world_(std::make_shared<Entry>(0)),
      self_(std::make_shared<Entry>(1)) {
  check(PMPI_Comm_create_keyval(copy_attribute, delete_attribute, &key_, this));
  attach(MPI_COMM_WORLD, world_);
  attach(MPI_COMM_SELF, self_);
  world_->shared = std::make_shared<Communicator>(MPI_COMM_WORLD, world_->name, false, job.world());
}

int Teams::delete_attribute(MPI_Comm communicator, int /*key*/, void* attribute, void* teams) {
  Teams& self = *static_cast<Teams*>(teams);
  {
    const std::scoped_lock lock(self.dying_mutex_);
    self.dying_.erase(communicator);
  }
  delete static_cast<Attribute*>(attribute);
  return MPI_SUCCESS;
}

std::shared_ptr<Communicator> Teams::of(MPI_Comm communicator) {
  const Attribute* found = find(communicator);
  if (found == nullptr || (*found)->kind == Kind::without_team) return nullptr;
  Entry& entry = **found;
  if (!entry.shared) {
    entry.shared =
        std::make_shared<Communicator>(communicator, entry.name, entry.kind == Kind::of_session,
                                       job_.world(), world_ranks_of(communicator), entry.name);
  }
  return entry.shared;
}

void Teams::note_handler(MPI_Comm communicator) const {
  const Attribute* entry = find(communicator);
  if (entry != nullptr && (*entry)->shared) (*entry)->shared->note_handler();
}

void Teams::name(MPI_Comm made, MPI_Comm parent, Callers callers) try {
  const Attribute* entry = parent != MPI_COMM_NULL ? find(parent) : nullptr;
  const Kind kind = entry != nullptr ? (*entry)->kind : Kind::without_team;
  if (kind != Kind::without_team && callers == Callers::all_of_parent) {
    const Attribute child = (*entry)->make_child();
    if (made != MPI_COMM_NULL) attach(made, child);
  } else if (made != MPI_COMM_NULL) {
    agree_on_name(made, kind != Kind::of_world && has_session);
  }
} catch (const std::exception& error) {
  fail_on_all(job_, error);  // This rank alone would leave the communicator's calls to MPI.
}

void Teams::agree_on_name(MPI_Comm made, bool may_be_of_session) {
  int inter = 0;
  check(PMPI_Comm_test_inter(made, &inter));
  if (inter != 0) return;
  if (std::ranges::count(world_ranks_of(made), MPI_UNDEFINED) > 0)
    return attach(made, std::make_shared<Entry>(0, Kind::without_team));
  // A carried call probes a copy of MPI_COMM_WORLD, which a session's threads must not do at once.
  int level = MPI_THREAD_SINGLE;
  check(PMPI_Query_thread(&level));
  const Kind in_session = level == MPI_THREAD_MULTIPLE ? Kind::of_session : Kind::without_team;
  // No two proposals in a job are equal, so neither are the largest of two communicators.
  std::array<std::uint64_t, 2> proposal = {
      ++agreed_ * job_.size() + job_.rank() + 1,
      static_cast<std::uint64_t>(may_be_of_session ? in_session : Kind::of_world)};
  check(LANDFALL_OWN(MPI_Allreduce)(MPI_IN_PLACE, proposal.data(), 2, MPI_UINT64_T, MPI_MAX, made));
  attach(made, std::make_shared<Entry>(proposal[0], static_cast<Kind>(proposal[1])));
}

bool Teams::has_had_session() { return has_session; }

void Teams::note_session() { has_session = true; }

int Teams::while_duplicating(MPI_Comm parent, const std::function<int()>& duplicate) {
  const ScopeExit ends([outer = std::exchange(duplicating, parent)] { duplicating = outer; });
  return duplicate();
}

int Teams::while_opening_file(const std::function<int()>& open) {
  const ScopeExit ends([outer = std::exchange(is_opening_file, true)] { is_opening_file = outer; });
  return open();
}

bool Teams::is_of_file_layer(MPI_Comm communicator) const {
  const Attribute* entry = find(communicator);
  return is_opening_file || (entry != nullptr && (*entry)->kind == Kind::of_file_layer);
}

int Teams::while_freeing(MPI_Comm communicator, const std::function<int()>& free) {
  const Attribute* entry = find(communicator);
  if (entry == nullptr) return free();
  const Freeing freeing{communicator, *entry, innermost};
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  PMPI_Comm_get_errhandler(communicator, &handler);
  innermost = &freeing;
  const ScopeExit ends([&] {
    innermost = freeing.outer;
    PMPI_Errhandler_free(&handler);
  });
  const auto keep_handler_for_requests = [&](MPI_Comm on_failure) {
    return status_of("MPI_Comm_free", on_failure, [&] {
      const std::shared_ptr<Communicator>& shared = freeing.entry->shared;
      if (shared.use_count() > 1) shared->stand_in(own_self_, handler);
    });
  };
  if (const int status = keep_handler_for_requests(communicator)) return status;
  const auto note_dying = [&] {
    const std::scoped_lock lock(dying_mutex_);
    dying_.emplace(communicator, entry);
  };
  if (const int status = status_of("MPI_Comm_free", communicator, note_dying)) return status;
  if (const int status = free()) return status;
  return keep_handler_for_requests(MPI_COMM_WORLD);  // A callback may have made the first.
}

const Attribute* Teams::find(MPI_Comm communicator) const {
  if (communicator == MPI_COMM_WORLD) return &world_;
  if (communicator == MPI_COMM_SELF) return &self_;
  for (const Freeing* freeing = innermost; freeing != nullptr; freeing = freeing->outer) {
    if (freeing->communicator == communicator) return &freeing->entry;
  }
  {
    const std::scoped_lock lock(dying_mutex_);
    if (const auto found = dying_.find(communicator); found != dying_.end()) return found->second;
  }
  Attribute* known = nullptr;
  int found = 0;
  PMPI_Comm_get_attr(communicator, key_, static_cast<void*>(&known), &found);
  return found != 0 ? known : nullptr;
}

void Teams::attach(MPI_Comm communicator, const Attribute& entry) const {
  check(PMPI_Comm_set_attr(communicator, key_, new Attribute(entry)));
}

}  // namespace landfall::mpi
