// MPI's calls that start, complete and free requests. MPI's own call gets the whole array, and
// takes the handles of carried requests for inactive ones.

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>

#include "base/scope_exit.hpp"
#include "interpose.hpp"
#include "runtime.hpp"

namespace landfall::mpi {
namespace {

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
  bool all_have_ended() const {
    if (!is_mixed()) return std::ranges::all_of(active_, &Request::test, &Carried::request);
    // Each is tested, since only that shows a failure.
    return std::ranges::count_if(active_, &Request::test, &Carried::request) == std::ssize(active_);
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

MPI_Status* nth(MPI_Status* statuses, int index) {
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

int complete_all(Batch& batch, int result, MPI_Status* statuses, int count) {
  batch.note_all_completed();
  return complete_several(batch, batch.active(), result, statuses, count,
                          [](const auto& carried) { return carried.index; });
}

void set_error(MPI_Status* statuses, int index, int code) {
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
      carried.request->test() ? ended.push_back(carried) : pending_.push_back(carried.index);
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

/// Runs `call` with a request of MPI's own, which is in progress, in the place of `handle`.
template <class Call>
int with_unfinished(MPI_Request& handle, Call call) {
  const auto query = [](void* /*state*/, MPI_Status* /*status*/) { return MPI_SUCCESS; };
  const auto free = [](void* /*state*/) { return MPI_SUCCESS; };
  const auto cancel = [](void* /*state*/, int /*complete*/) { return MPI_SUCCESS; };
  MPI_Request unfinished = MPI_REQUEST_NULL;
  if (const int status = PMPI_Grequest_start(query, free, cancel, nullptr, &unfinished))
    return status;
  const ScopeExit restores([&, own = std::exchange(handle, unfinished)] {
    handle = own;
    PMPI_Grequest_complete(unfinished);
    LANDFALL_OWN(MPI_Request_free)(&unfinished);
  });
  return call();
}

template <Name name>
constexpr bool kPeeks = std::string_view(name.text).starts_with("MPI_Request_get_status");

template <Name name>
int test_all(int count, MPI_Request* handles, int* done, MPI_Status* statuses) {
  Batch batch(count, handles, kPeeks<name>);
  const bool carried_have_ended = batch.all_have_ended();
  if (batch.is_mixed() && batch.any_has_failed()) {
    MixedArray array(batch, count, handles, statuses);
    array.test_mpis();
    return array.conclude(*done);
  }
  if (!carried_have_ended) {
    *done = 0;
    batch.progress().tick();
    if (!batch.is_mixed()) return MPI_SUCCESS;
  }
  // MPI moves some requests, such as a file's, only in a call that is given them. It must complete
  // none of them before the carried ones.
  const auto test_mpis = [&] { return call_mpi<name>(count, handles, done, statuses); };
  const int status = carried_have_ended
                         ? test_mpis()
                         : with_unfinished(handles[batch.active().front().index], test_mpis);
  if (carried_have_ended && done != nullptr && *done != 0)
    return complete_all(batch, status, statuses, count);
  // MPI has taken the carried requests for inactive ones, and so for successful.
  if (status != MPI_SUCCESS) {
    for (const auto& carried : batch.active()) set_error(statuses, carried.index, MPI_ERR_PENDING);
  }
  return status;
}

template <Name name>
int test_any_of(Batch& batch, int count, MPI_Request* handles, int* index, int* done,
                MPI_Status* status) {
  if (const auto& carried = batch.first_ended()) {
    *index = carried->index;
    *done = 1;
    batch.complete(*carried, status);
    return batch.result();
  }
  const int result = call_mpi<name>(count, handles, index, done, status);
  if (result != MPI_SUCCESS) return result;
  if (*index != MPI_UNDEFINED) {
    batch.note_completed(*index);
  } else if (!batch.active().empty()) {
    if (*done != 0) batch.note_mpi_is_idle();
    *done = 0;
    batch.progress().tick();
  }
  return result;
}

template <Name name>
int test_any(int count, MPI_Request* handles, int* index, int* done, MPI_Status* status) {
  Batch batch(count, handles, kPeeks<name>, Batch::Until::first_ended);
  return test_any_of<name>(batch, count, handles, index, done, status);
}

template <Name name>
int test_some_of(Batch& batch, int count, MPI_Request* handles, int* done, int* indices,
                 MPI_Status* statuses) {
  const int status = call_mpi<name>(count, handles, done, indices, statuses);
  if (status != MPI_SUCCESS) return status;
  batch.note_completed(*done, indices);
  if (batch.active().empty()) return status;
  if (*done == MPI_UNDEFINED) {
    batch.note_mpi_is_idle();
    *done = 0;
  }
  std::vector<Batch::Carried> ended;
  for (const auto& carried : batch.active()) {
    if (carried.request->test()) ended.push_back(carried);
  }
  batch.progress().tick();
  return complete_several(batch, ended, status, statuses, *done, [&](const auto& carried) {
    indices[*done] = carried.index;
    return (*done)++;
  });
}

template <Name name>
int test_some(int count, MPI_Request* handles, int* done, int* indices, MPI_Status* statuses) {
  Batch batch(count, handles, kPeeks<name>);
  return test_some_of<name>(batch, count, handles, done, indices, statuses);
}

/// `own` is MPI's call, for a request that is not both carried and active.
template <class Own>
int test_one(Batch batch, int* done, MPI_Status* status, Own own) {
  if (batch.active().empty()) {
    const int result = own();
    if (result == MPI_SUCCESS && *done != 0) batch.note_all_completed();
    return result;
  }
  const Batch::Carried& carried = batch.active().front();
  *done = carried.request->test() ? 1 : 0;
  *done != 0 ? batch.complete(carried, status) : batch.progress().tick();
  return batch.result();
}

template <Name name>
int test(MPI_Request* handle, int* done, MPI_Status* status) {
  return test_one(Batch(1, handle), done, status,
                  [&] { return call_mpi<name>(handle, done, status); });
}

template <Name name>
int get_status(MPI_Request handle, int* done, MPI_Status* status) {
  return test_one(Batch(1, &handle, true), done, status,
                  [&] { return call_mpi<name>(handle, done, status); });
}

template <Name name>
int wait(MPI_Request* handle, MPI_Status* status) {
  Batch batch(1, handle);
  if (batch.active().empty()) {
    batch.note_all_completed();
    return call_mpi<name>(handle, status);
  }
  batch.active().front().request->wait();
  batch.complete(batch.active().front(), status);
  return batch.result();
}

template <Name name>
int wait_all(int count, MPI_Request* handles, MPI_Status* statuses) {
  Batch batch(count, handles);
  if (batch.is_mixed()) {
    MixedArray array(batch, count, handles, statuses);
    array.wait();
    int done = 0;
    return array.conclude(done);
  }
  for (const auto& carried : batch.active()) carried.request->wait();
  return complete_all(batch, call_mpi<name>(count, handles, statuses), statuses, count);
}

template <Name name>
int wait_any(int count, MPI_Request* handles, int* index, MPI_Status* status) {
  for (std::shared_ptr<void> waiting;;) {
    Batch batch(count, handles, false, Batch::Until::first_ended);
    if (batch.active().empty()) {
      const int result = call_mpi<name>(count, handles, index, status);
      if (result == MPI_SUCCESS && *index != MPI_UNDEFINED) batch.note_completed(*index);
      return result;
    }
    int done = 0;
    const int result = test_any_of<"MPI_Testany">(batch, count, handles, index, &done, status);
    if (result != MPI_SUCCESS || done != 0) return result;
    if (!waiting) waiting = batch.progress().count_as_waiting();
    batch.pause();
  }
}

template <Name name>
int wait_some(int count, MPI_Request* handles, int* done, int* indices, MPI_Status* statuses) {
  Batch batch(count, handles);
  int result = MPI_SUCCESS;
  if (batch.active().empty()) {
    result = call_mpi<name>(count, handles, done, indices, statuses);
    if (result == MPI_SUCCESS) batch.note_completed(*done, indices);
    return result;
  }
  const std::shared_ptr<void> waiting = batch.progress().count_as_waiting();
  for (;; batch.pause()) {
    result = test_some_of<"MPI_Testsome">(batch, count, handles, done, indices, statuses);
    if (result != MPI_SUCCESS || *done != 0) return result;
  }
}

Request* carried_by(const MPI_Request* handle) {
  Runtime* runtime = Runtime::latest();
  return runtime != nullptr && handle != nullptr ? runtime->requests.find(*handle) : nullptr;
}

int refuse(const char* call, const Request& request, const char* why) {
  return status_of(call, request.communicator()->handle(),
                   [&] { throw Failure(MPI_ERR_REQUEST, why); });
}

/// A `call` that `has_begun` other requests cannot be repeated, so it cannot fail on one rank
/// alone.
int start_carried(const char* call, Request& request, bool has_begun) {
  Runtime& runtime = *Runtime::latest();
  return status_of(call, request.communicator()->handle(), [&] {
    try {
      request.start();
    } catch (const std::exception& error) {
      if (has_begun) fail_on_all(runtime.job, error);
      throw;
    }
    runtime.requests.note_started();
  });
}

template <Name name>
int start(MPI_Request* handle) {
  if (Request* request = carried_by(handle)) return start_carried(name.text, *request, false);
  const int status = call_mpi<name>(handle);
  if (Runtime* runtime = Runtime::current(); runtime != nullptr && status == MPI_SUCCESS)
    runtime->progress.note_begun(*handle);
  return status;
}

template <Name name>
int start_all(int count, MPI_Request* handles) {
  if (count <= 0 || handles == nullptr) return call_mpi<name>(count, handles);
  const std::span all(handles, count);
  std::vector<Request*> carried;
  for (const MPI_Request& handle : all) {
    Request* request = carried_by(&handle);
    if (request == nullptr) continue;
    const auto check = [&] {
      request->check_startable();
      carried.push_back(request);
    };
    if (const int status = status_of(name.text, request->communicator()->handle(), check))
      return status;
  }
  // MPI leaves the order open. In one that all members share, few are in progress at a time.
  std::ranges::sort(carried, {}, &Request::serial);
  // The carried ones go first: if the first of them fails, nothing has begun.
  bool has_begun = false;
  for (Request* request : carried) {
    if (const int status = start_carried(name.text, *request, std::exchange(has_begun, true)))
      return status;
  }
  for (MPI_Request& handle : all) {
    if (carried_by(&handle) != nullptr) continue;
    if (const int status = start<"MPI_Start">(&handle)) return status;
  }
  return MPI_SUCCESS;
}

template <Name name>
int free(MPI_Request* handle) {
  Request* request = carried_by(handle);
  if (request == nullptr) {
    // A program frees a request that it has just started, or a persistent one that is done.
    Batch(1, handle).note_all_completed();
    return call_mpi<name>(handle);
  }
  if (request->is_active() && !request->test()) {
    return refuse(name.text, *request, "a collective that is in progress cannot be freed");
  }
  Runtime::latest()->requests.remove(*handle);
  return MPI_SUCCESS;
}

template <Name name>
int cancel(MPI_Request* handle) {
  const Request* request = carried_by(handle);
  return request != nullptr ? refuse(name.text, *request, "a collective cannot be cancelled")
                            : call_mpi<name>(handle);
}

/// The requests have begun, so a lack of memory here must reach the other members.
template <Name name, auto complete, class... Arguments>
int guarded(Arguments... arguments) try {
  return complete(arguments...);
} catch (const std::bad_alloc& error) {
  return status_of(name.text, MPI_COMM_WORLD, [&] { fail_on_all(Runtime::latest()->job, error); });
}

template <Name name, auto complete, class... Arguments>
Replacement replace_guarded(int (* /*complete*/)(Arguments...)) {
  return replace<name>(guarded<name, complete, Arguments...>);
}

}  // namespace

// NOLINTNEXTLINE(bugprone-macro-parentheses)
#define LANDFALL_COMPLETE(name, function) replace_guarded<#name, function<#name>>(function<#name>)

std::vector<Replacement> request_calls() {
  return {LANDFALL_REPLACE(MPI_Start, start),
          LANDFALL_REPLACE(MPI_Startall, start_all),
          LANDFALL_COMPLETE(MPI_Wait, wait),
          LANDFALL_COMPLETE(MPI_Waitall, wait_all),
          LANDFALL_COMPLETE(MPI_Waitany, wait_any),
          LANDFALL_COMPLETE(MPI_Waitsome, wait_some),
          LANDFALL_COMPLETE(MPI_Test, test),
          LANDFALL_COMPLETE(MPI_Testall, test_all),
          LANDFALL_COMPLETE(MPI_Testany, test_any),
          LANDFALL_COMPLETE(MPI_Testsome, test_some),
          LANDFALL_COMPLETE(MPI_Request_get_status, get_status),
          LANDFALL_COMPLETE(MPI_Request_get_status_all, test_all),
          LANDFALL_COMPLETE(MPI_Request_get_status_any, test_any),
          LANDFALL_COMPLETE(MPI_Request_get_status_some, test_some),
          LANDFALL_COMPLETE(MPI_Request_free, free),
          LANDFALL_REPLACE(MPI_Cancel, cancel)};
}

}  // namespace landfall::mpi
