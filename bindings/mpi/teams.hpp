#pragma once

#include <mpi.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "landfall/job.hpp"
#include "own_self.hpp"

namespace landfall::mpi {

/// The team on which calls are carried, one after the other.
struct Series {
  explicit Series(Team members) : team(std::move(members)) {}
  /// As Team::subset. No two teams of the same members may have the same `name`.
  Series(const Team& parent, std::span<const int> members, std::uint64_t name)
      : team(parent.subset(members, name, true)) {}

  /// Each call begins with one step, so members count alike even if one was refused before that.
  std::uint64_t calls() const { return team.steps_begun(); }
  /// A team of the same members for call number `call` alone. It waits for nobody.
  Team team_for(std::uint64_t call) const { return copy(2 * call).team; }
  /// The same for the next persistent request. Nothing may fail once it is made: the name of a team
  /// that has been dropped cannot be used again.
  Series make_persistent();
  std::uint64_t persistent_calls() const { return persistent_calls_; }

  /// As Team::poll_until.
  void poll_until(const char* name, const std::function<bool()>& done) const {
    team.poll_until(name, done);
  }
  /// As Team::count_as_waiting.
  std::shared_ptr<void> count_as_waiting() const { return team.count_as_waiting(); }

  Team team;

 private:
  Series copy(std::uint64_t number) const;

  std::uint64_t persistent_calls_ = 0;
};

/// What a communicator shares with its requests, which may outlive it.
class Communicator {
 public:
  /// The arguments from `team` on are those of a Series.
  template <class... Arguments>
  Communicator(MPI_Comm handle, std::uint64_t name, bool of_session, const Arguments&... team)
      : series(team...), is_of_session(of_session), handle_(handle), name_(name) {
    note_handler();
  }
  Communicator(const Communicator&) = delete;
  Communicator& operator=(const Communicator&) = delete;
  ~Communicator();

  /// Where to raise errors: the program's communicator, or else a stand-in with its error handler.
  MPI_Comm handle() const { return handle_; }
  /// The program's communicator is being freed.
  void stand_in(OwnSelf& self, MPI_Errhandler handler);

  /// The program has set its error handler.
  void note_handler();
  /// Whether the program handles the errors of the world, or of another that has carried a call.
  static bool any_has_own_handler();

  /// The same on members that have carried the same calls.
  std::uint64_t name_of_next_call() const;

  Series series;
  std::uint64_t small_calls = 0;     ///< That the SizeRule has left to MPI.
  std::optional<std::size_t> place;  ///< Where it shows them.
  const bool is_of_session;          ///< Its requests may outlive MPI_Finalize, and so the job.

 private:
  std::atomic<MPI_Comm> handle_;
  std::uint64_t name_;
  bool has_stand_in_ = false;
  std::atomic<bool> has_own_handler_ = false;
};

/// The team of each communicator, kept in an attribute. A communicator gets a name as it is made,
/// on which its members agree. With that, each makes the team alone at its first carried call.
class Teams {
 public:
  class Entry;

  Teams(Job& job, OwnSelf& own_self);

  /// For an intra-communicator. Waits for nobody. Null, on all its ranks, for one that reaches
  /// beyond MPI_COMM_WORLD, and one of a session that may use threads where the world may not.
  std::shared_ptr<Communicator> of(MPI_Comm communicator);

  /// The program has set the error handler of any communicator.
  void note_handler(MPI_Comm communicator) const;

  /// Who makes a call that makes a communicator.
  enum class Callers : std::uint8_t { all_of_parent, its_members };

  /// Follows a blocking call that made a communicator, or gave this rank MPI_COMM_NULL. `parent`
  /// may be MPI_COMM_NULL too. This may be collective over `made`.
  void name(MPI_Comm made, MPI_Comm parent, Callers callers);

  /// The program opens a session, perhaps before MPI_Init.
  static void note_session();
  static bool has_had_session();

  /// Runs MPI's `duplicate`, which names the copy even if it does not block.
  static int while_duplicating(MPI_Comm parent, const std::function<int()>& duplicate);

  /// Runs MPI_File_open. What communicators it makes are the file layer's.
  static int while_opening_file(const std::function<int()>& open);
  /// The file layer ignores the errors of its own collectives, so none of them may be carried.
  bool is_of_file_layer(MPI_Comm communicator) const;

  /// Runs MPI's `free`, whose callbacks may use the communicator while its attributes are going.
  int while_freeing(MPI_Comm communicator, const std::function<int()>& free);

 private:
  const std::shared_ptr<Entry>* find(MPI_Comm communicator) const;
  void attach(MPI_Comm communicator, const std::shared_ptr<Entry>& entry) const;
  void agree_on_name(MPI_Comm made, bool may_be_of_session);
  static int delete_attribute(MPI_Comm communicator, int key, void* attribute, void* teams);

  Job& job_;
  OwnSelf& own_self_;
  std::shared_ptr<Entry> world_;
  std::shared_ptr<Entry> self_;
  int key_ = MPI_KEYVAL_INVALID;
  std::atomic<std::uint64_t> agreed_ = 0;

  /// From MPI_Comm_free until the attribute is deleted. MPICH puts that off while a request is
  /// pending, and its list of attributes is unsound while it deletes them. Ours goes last.
  std::unordered_map<MPI_Comm, const std::shared_ptr<Entry>*> dying_;
  mutable std::mutex dying_mutex_;
};

}  // namespace landfall::mpi
