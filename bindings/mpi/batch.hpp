#pragma once

// Hands the requests of one MPI call back to the program, with their statuses and errors.

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "interpose.hpp"
#include "runtime.hpp"

namespace landfall::mpi {

/// The requests that the program has passed to one call.
class Batch {
 public:
  struct Carried {
    int index;
    Request* request;
  };

  /// How far to look. A call that completes one request would otherwise take time for all others.
  enum class Until : std::uint8_t { last, first_ended };

  /// MPI_Request_get_status and its kin `peek`: they leave requests as they are.
  Batch(int count, MPI_Request* handles, bool peek = false, Until until = Until::last)
      : handles_(handles), peek_(peek) {
    if (runtime_ == nullptr || handles == nullptr) return;
    const bool notes = !peek && progress().has_requests();
    for (int index = 0; index < count && !ended_; ++index) {
      if (notes) given_.push_back(handles[index]);
      if (handles[index] == MPI_REQUEST_NULL) continue;
      Request* request = runtime_->requests.find(handles[index]);
      if (request == nullptr) ++foreign_;
      if (request == nullptr || !request->is_active()) continue;
      active_.push_back({index, request});
      if (until == Until::first_ended && request->test()) ended_ = active_.back();
    }
  }

  /// The carried requests that are active.
  const std::vector<Carried>& active() const { return active_; }
  const std::optional<Carried>& first_ended() const { return ended_; }
  /// Each failure takes time. So after many, the rest stay pending, as MPI allows.
  bool has_given_up() const { return failures_ >= kMostFailures; }
  bool test(const Carried& carried) {
    Request& request = *carried.request;
    if (!request.has_ended() && !has_given_up() && request.test() && request.has_failed())
      ++failures_;
    return request.has_ended();
  }
  void wait_for_all() {
    for (const Carried& carried : active_) {
      if (has_given_up()) return;
      carried.request->wait();
      if (carried.request->has_failed()) ++failures_;
    }
  }
  bool all_have_ended() {
    const auto has_ended = [this](const Carried& carried) { return test(carried); };
    if (!is_mixed()) return std::ranges::all_of(active_, has_ended);
    // Each is tested, since only that shows a failure.
    return std::ranges::count_if(active_, has_ended) == std::ssize(active_);
  }
  bool any_has_failed() const {
    return std::ranges::any_of(active_, &Request::has_failed, &Carried::request);
  }
  bool peeks() const { return peek_; }
  bool is_mixed() const { return foreign_ > 0 && !active_.empty(); }
  Progress& progress() const { return runtime_->progress; }

  /// MPI has no active request here, so only a carried one can end.
  void note_mpi_is_idle() { mpi_is_idle_ = true; }
  /// Between two looks of a call that returns once any request has ended.
  void pause() const {
    if (!mpi_is_idle_) return progress().pause();
    progress().await_carried(active_.front().request->name(), [&] {
      return std::ranges::any_of(active_, &Request::test, &Carried::request);
    });
  }

  /// MPI has completed its own requests at those places, or all of them.
  void note_completed(int index) const {
    if (!given_.empty()) progress().note_ended(std::span(given_).subspan(index, 1));
  }
  void note_completed(int count, const int* indices) const {
    for (int i = 0; count != MPI_UNDEFINED && i < count; ++i) note_completed(indices[i]);
  }
  void note_all_completed() const {
    if (!given_.empty()) progress().note_ended(given_);
  }

  /// Hands an ended request back to the program. The status keeps its error field.
  void complete(const Carried& carried, MPI_Status* status) {
    MPI_Request none = MPI_REQUEST_NULL;
    if (status != MPI_STATUS_IGNORE) {
      const int error_field = status->MPI_ERROR;
      LANDFALL_OWN(MPI_Wait)(&none, status);  // A collective's status is empty.
      status->MPI_ERROR = error_field;
    }
    const int code = carried.request->code();
    if (code != MPI_SUCCESS) failure_ = {carried.request->communicator(), code};
    if (peek_) return;
    carried.request->deactivate();
    if (!carried.request->is_persistent()) runtime_->requests.remove(handles_[carried.index]);
  }

  /// What a call that completes one request returns, after it has run any error handler.
  int result() const {
    if (failure_.code == MPI_SUCCESS) return MPI_SUCCESS;
    PMPI_Comm_call_errhandler(failure_.communicator->handle(), failure_.code);
    return failure_.code;
  }

  /// The same for a call that completes several, where MPI's part has returned `status`.
  int result(int status) const { return result() != MPI_SUCCESS ? MPI_ERR_IN_STATUS : status; }

 private:
  static constexpr int kMostFailures = 4096;

  int failures_ = 0;
  Runtime* runtime_ = Runtime::latest();
  MPI_Request* handles_;
  bool peek_;
  std::vector<MPI_Request> given_;  ///< Before MPI changes them, if Progress has any to forget.
  int foreign_ = 0;
  bool mpi_is_idle_ = false;
  std::vector<Carried> active_;
  std::optional<Carried> ended_;
  struct {
    std::shared_ptr<Communicator> communicator;
    int code = MPI_SUCCESS;
  } failure_;
};

inline MPI_Status* nth(MPI_Status* statuses, int index) {
  return statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : statuses + index;
}

/// Completes `ended` within a call that fills `count` statuses, and in which MPI's part has
/// returned `result`. `place` gives each one's status. Error fields are set only if a request
/// failed.
template <class Place>
int complete_several(Batch& batch, const std::vector<Batch::Carried>& ended, int result,
                     MPI_Status* statuses, int count, Place place) {
  const auto failed = [](const auto& carried) { return carried.request->code() != MPI_SUCCESS; };
  const bool sets_errors = statuses != MPI_STATUSES_IGNORE &&
                           (result != MPI_SUCCESS || std::ranges::any_of(ended, failed));
  if (sets_errors && result == MPI_SUCCESS) {
    for (MPI_Status& each : std::span(statuses, count)) each.MPI_ERROR = MPI_SUCCESS;
  }
  for (const auto& carried : ended) {
    const int index = place(carried);
    if (sets_errors) statuses[index].MPI_ERROR = carried.request->code();
    batch.complete(carried, nth(statuses, index));
  }
  return batch.result(result);
}

inline int complete_all(Batch& batch, int result, MPI_Status* statuses, int count) {
  batch.note_all_completed();
  return complete_several(batch, batch.active(), result, statuses, count,
                          [](const auto& carried) { return carried.index; });
}

inline void set_error(MPI_Status* statuses, int index, int code) {
  if (statuses != MPI_STATUSES_IGNORE) statuses[index].MPI_ERROR = code;
}

/// Completes all of an array that has requests of both libraries, unless one fails. The call then
/// returns at once, since the others may never end.
class MixedArray {
 public:
  MixedArray(Batch& batch, int count, MPI_Request* handles, MPI_Status* statuses)
      : batch_(batch), count_(count), handles_(handles), statuses_(statuses), pending_(count) {
    std::iota(pending_.begin(), pending_.end(), 0);
    for (const auto& carried : batch.active()) pending_[carried.index] = -1;
    std::erase(pending_, -1);
  }

  /// True once MPI's requests have ended, or one has failed. Each is tested alone: MPI moves a
  /// file's only in a call that is given it, and MPICH's MPI_Testall fails for some kinds.
  bool test_mpis() {
    std::erase_if(pending_, [&](int index) { return !failure_ && test(index); });
    return pending_.empty() || failure_;
  }

  void wait() {
    const std::shared_ptr<void> waiting = batch_.progress().count_as_waiting();
    const std::vector<Batch::Carried>& all = batch_.active();
    std::size_t turn = 0;
    bool has_failed = false;
    for (const Batch::Carried& carried : all) {
      batch_.progress().await_carried(carried.request->name(), [&] {
        // Any may fail first. One for each look keeps a long array cheap.
        Request& other = *all[turn++ % all.size()].request;
        has_failed = has_failed || (other.test() && other.has_failed());
        if (has_failed || carried.request->test()) return true;
        return test_mpis() && (failure_ || &carried == &all.back());
      });
      if (failure_ || has_failed) return;
      carried.request->wait();
      if (carried.request->has_failed()) break;
    }
    while (!test_mpis() && !batch_.any_has_failed()) batch_.progress().pause();
  }

  /// What the call returns. Sets `done` if no request is left pending.
  int conclude(int& done) {
    std::vector<Batch::Carried> ended;
    for (const auto& carried : batch_.active())
      batch_.test(carried) ? ended.push_back(carried) : pending_.push_back(carried.index);
    done = pending_.empty() ? 1 : 0;
    const bool failed = failure_ || batch_.any_has_failed();
    if (failed) {
      for (int index = 0; index < count_; ++index) set_error(statuses_, index, MPI_SUCCESS);
      for (const int index : pending_) set_error(statuses_, index, MPI_ERR_PENDING);
      if (failure_) set_error(statuses_, failure_->index, failure_->code);
    }
    return complete_several(batch_, ended, failed ? MPI_ERR_IN_STATUS : MPI_SUCCESS, statuses_,
                            count_, [](const auto& carried) { return carried.index; });
  }

 private:
  struct Failed {
    int index;
    int code;
  };

  bool test(int index) {
    MPI_Request& handle = handles_[index];
    MPI_Status* status = nth(statuses_, index);
    int done = 0;
    const int code = batch_.peeks() ? LANDFALL_OWN(MPI_Request_get_status)(handle, &done, status)
                                    : LANDFALL_OWN(MPI_Test)(&handle, &done, status);
    if (code != MPI_SUCCESS) failure_ = {index, code};
    if (done != 0 || failure_) batch_.note_completed(index);
    return done != 0 || failure_;
  }

  Batch& batch_;
  int count_;
  MPI_Request* handles_;
  MPI_Status* statuses_;
  std::vector<int> pending_;
  std::optional<Failed> failure_;
};

}  // namespace landfall::mpi
