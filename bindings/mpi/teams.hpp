#pragma once

#include <mpi.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "landfall/job.hpp"
#include "own_self.hpp"

namespace landfall::mpi {

/// A team, and the count of the calls that were carried on it.
struct Series {
  explicit Series(Team members) : team(std::move(members)) {}

  /// As Team::subset. No two teams of the same members may have the same `name`.
  static Team named(const Team& parent, std::span<const int> members, std::uint64_t name);
  /// A team of the same members for call number `call` alone. It waits for nobody.
  Team team_for(std::uint64_t call) const;

  Team team;
  std::uint64_t calls = 0;
};

/// What a communicator shares with its requests, which may outlive it.
class Communicator {
 public:
  Communicator(MPI_Comm handle, Team team) : series(std::move(team)), handle_(handle) {}
  Communicator(const Communicator&) = delete;
  Communicator& operator=(const Communicator&) = delete;
  ~Communicator();

  /// Where to raise errors: the program's communicator, or else a stand-in with its error handler.
  MPI_Comm handle() const { return handle_; }
  /// The program's communicator is being freed.
  void stand_in(OwnSelf& self, MPI_Errhandler handler);

  Series series;

 private:
  std::atomic<MPI_Comm> handle_;
  bool has_stand_in_ = false;
};

/// The team of each communicator, kept in an attribute. A communicator gets a name as it is made,
/// on which its members agree. With that, each makes the team alone at its first carried call.
class Teams {
 public:
  class Entry;

  Teams(Job& job, OwnSelf& own_self);

  /// Waits for nobody. Null, on all its ranks, for an inter-communicator, one that reaches beyond
  /// MPI_COMM_WORLD, and one of a session that may use threads where the world may not.
  std::shared_ptr<Communicator> of(MPI_Comm communicator);

  /// Follows a blocking call that made a communicator, or gave this rank MPI_COMM_NULL. All members
  /// of `parent` have made that call. Without a parent, this is collective over `made`.
  void name(MPI_Comm made, MPI_Comm parent);

  /// The program uses a session, whose thread level may be higher than that of MPI_COMM_WORLD.
  void note_session();

  /// Runs MPI's `duplicate`, which names the copy even if it does not block.
  static int while_duplicating(MPI_Comm parent, const std::function<int()>& duplicate);

  /// Runs MPI's `free`, whose callbacks may use the communicator while its attributes are going.
  int while_freeing(MPI_Comm communicator, const std::function<int()>& free);

 private:
  const std::shared_ptr<Entry>* find(MPI_Comm communicator) const;
  void attach(MPI_Comm communicator, const std::shared_ptr<Entry>& entry) const;
  void agree_on_name(MPI_Comm made);

  Job& job_;
  OwnSelf& own_self_;
  std::shared_ptr<Entry> world_;
  std::shared_ptr<Entry> self_;
  int key_ = MPI_KEYVAL_INVALID;
  std::atomic<std::uint64_t> agreed_ = 0;
  std::atomic<bool> threads_may_race_ = false;
};

}  // namespace landfall::mpi
