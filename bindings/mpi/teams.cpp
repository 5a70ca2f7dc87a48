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

class Teams::Entry {
 public:
  explicit Entry(std::uint64_t own_name) : name(own_name) {}

  /// Members make communicators from a parent in the same order, so they need no message to agree.
  std::shared_ptr<Entry> make_child() {
    return std::make_shared<Entry>(hash_of(name, ++children_));
  }

  const std::uint64_t name;
  std::shared_ptr<Communicator> shared;  ///< From the first carried call on.

 private:
  std::uint64_t children_ = 0;
};

namespace {

using Attribute = std::shared_ptr<Teams::Entry>;

thread_local MPI_Comm duplicating = MPI_COMM_NULL;

/// Open MPI also runs this in MPI_Comm_create_group, which only some of the parent's members call.
int copy_attribute(MPI_Comm parent, int /*key*/, void* /*state*/, void* attribute, void* copy,
                   int* copied) {
  *copied = parent == duplicating ? 1 : 0;
  if (*copied == 0) return MPI_SUCCESS;
  *static_cast<void**>(copy) = new Attribute((*static_cast<Attribute*>(attribute))->make_child());
  return MPI_SUCCESS;
}

int delete_attribute(MPI_Comm /*communicator*/, int /*key*/, void* attribute, void* /*state*/) {
  delete static_cast<Attribute*>(attribute);
  return MPI_SUCCESS;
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

Team Series::named(const Team& parent, std::span<const int> members, std::uint64_t name) {
  return parent.subset(members, name, true);
}

Team Series::team_for(std::uint64_t call) const {
  std::vector<int> members(team.size());
  std::iota(members.begin(), members.end(), 0);
  return named(team, members, ~call);
}

Communicator::~Communicator() {
  MPI_Comm handle = handle_;
  if (has_stand_in_) LANDFALL_OWN(MPI_Comm_free)(&handle);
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
  check(PMPI_Comm_create_keyval(copy_attribute, delete_attribute, &key_, nullptr));
  attach(MPI_COMM_WORLD, world_);
  attach(MPI_COMM_SELF, self_);
  world_->shared = std::make_shared<Communicator>(MPI_COMM_WORLD, job.world());
}

std::shared_ptr<Communicator> Teams::of(MPI_Comm communicator) {
  const Attribute* found = find(communicator);
  if (found == nullptr) return nullptr;
  Entry& entry = **found;
  if (!entry.shared) {
    entry.shared = std::make_shared<Communicator>(
        communicator, Series::named(job_.world(), world_ranks_of(communicator), entry.name));
  }
  return entry.shared;
}

void Teams::name(MPI_Comm made, MPI_Comm parent) {
  if (const Attribute* entry = parent != MPI_COMM_NULL ? find(parent) : nullptr) {
    const Attribute child = (*entry)->make_child();
    if (made != MPI_COMM_NULL) attach(made, child);
  } else if (made != MPI_COMM_NULL) {
    agree_on_name(made);
  }
}

void Teams::agree_on_name(MPI_Comm made) {
  int inter = 0;
  check(PMPI_Comm_test_inter(made, &inter));
  if (inter != 0 || std::ranges::count(world_ranks_of(made), MPI_UNDEFINED) > 0) return;
  // No two proposals in a job are equal, so neither are the largest of two communicators.
  std::array<std::uint64_t, 2> proposal = {++agreed_ * job_.size() + job_.rank() + 1,
                                           threads_may_race_};
  check(LANDFALL_OWN(MPI_Allreduce)(MPI_IN_PLACE, proposal.data(), 2, MPI_UINT64_T, MPI_MAX, made));
  if (proposal[1] == 0) attach(made, std::make_shared<Entry>(proposal[0]));
}

// A carried call probes a copy of MPI_COMM_WORLD, which a session's threads must not do at once.
void Teams::note_session() {
  int level = MPI_THREAD_SINGLE;
  PMPI_Query_thread(&level);
  threads_may_race_ = level != MPI_THREAD_MULTIPLE;
}

int Teams::while_duplicating(MPI_Comm parent, const std::function<int()>& duplicate) {
  const ScopeExit ends([outer = std::exchange(duplicating, parent)] { duplicating = outer; });
  return duplicate();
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
  if (const int status = free()) return status;
  return keep_handler_for_requests(MPI_COMM_WORLD);  // A callback may have made the first.
}

const Attribute* Teams::find(MPI_Comm communicator) const {
  if (communicator == MPI_COMM_WORLD) return &world_;
  if (communicator == MPI_COMM_SELF) return &self_;
  for (const Freeing* freeing = innermost; freeing != nullptr; freeing = freeing->outer) {
    if (freeing->communicator == communicator) return &freeing->entry;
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
