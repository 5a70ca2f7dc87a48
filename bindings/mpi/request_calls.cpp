// MPI's calls that start, complete and free requests. MPI's own call gets the whole array, and
// takes the handles of carried requests for inactive ones.

#include <algorithm>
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
    for (int index = 0; index < count && !ended_; ++index) {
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
    return std::ranges::all_of(active_, &Request::test, &Carried::request);
  }
  bool is_mixed() const { return foreign_ > 0 && !active_.empty(); }
  Progress& progress() const { return runtime_->progress; }

  /// MPI has completed that many of its own requests, or all of them.
  void note_completed(int count) const {
    if (runtime_ != nullptr && !peek_) progress().note_ended(count);
  }
  void note_all_completed() const { note_completed(foreign_); }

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
  Runtime* runtime_ = Runtime::current();
  MPI_Request* handles_;
  bool peek_;
  int foreign_ = 0;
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
  if (!batch.all_have_ended()) {
    *done = 0;
    batch.progress().tick();
    if (!batch.is_mixed()) return MPI_SUCCESS;
    // MPI moves some requests, such as a file's, only in a call that is given them. It must
    // complete none of them yet.
    return with_unfinished(handles[batch.active().front().index],
                           [&] { return call_mpi<name>(count, handles, done, statuses); });
  }
  const int status = call_mpi<name>(count, handles, done, statuses);
  return done != nullptr && *done != 0 ? complete_all(batch, status, statuses, count) : status;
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
    batch.note_completed(1);
  } else if (!batch.active().empty()) {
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
int test_some(int count, MPI_Request* handles, int* done, int* indices, MPI_Status* statuses) {
  Batch batch(count, handles, kPeeks<name>);
  const int status = call_mpi<name>(count, handles, done, indices, statuses);
  if (status != MPI_SUCCESS) return status;
  if (*done != MPI_UNDEFINED) batch.note_completed(*done);
  if (batch.active().empty()) return status;
  if (*done == MPI_UNDEFINED) *done = 0;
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
  int result = MPI_SUCCESS;
  int done = 0;
  // MPI moves some requests, such as a file's, only in a call that is given them.
  if (batch.is_mixed()) {
    batch.progress().poll_until([&] {
      result = LANDFALL_OWN(MPI_Testall)(count, handles, &done, statuses);
      return result != MPI_SUCCESS || done != 0 || batch.all_have_ended();
    });
  }
  for (const auto& carried : batch.active()) carried.request->wait();
  if (result == MPI_SUCCESS && done == 0) result = call_mpi<name>(count, handles, statuses);
  return complete_all(batch, result, statuses, count);
}

template <Name name>
int wait_any(int count, MPI_Request* handles, int* index, MPI_Status* status) {
  for (;; std::this_thread::yield()) {
    Batch batch(count, handles, false, Batch::Until::first_ended);
    if (batch.active().empty()) {
      const int result = call_mpi<name>(count, handles, index, status);
      if (result == MPI_SUCCESS && *index != MPI_UNDEFINED) batch.note_completed(1);
      return result;
    }
    int done = 0;
    const int result = test_any_of<"MPI_Testany">(batch, count, handles, index, &done, status);
    if (result != MPI_SUCCESS || done != 0) return result;
    batch.progress().probe();
  }
}

template <Name name>
int wait_some(int count, MPI_Request* handles, int* done, int* indices, MPI_Status* statuses) {
  const Batch batch(count, handles);
  int result = MPI_SUCCESS;
  if (batch.active().empty()) {
    result = call_mpi<name>(count, handles, done, indices, statuses);
    if (result == MPI_SUCCESS && *done != MPI_UNDEFINED) batch.note_completed(*done);
    return result;
  }
  batch.progress().poll_until([&] {
    result = test_some<"MPI_Testsome">(count, handles, done, indices, statuses);
    return result != MPI_SUCCESS || *done != 0;
  });
  return result;
}

Request* carried_by(const MPI_Request* handle) {
  Runtime* runtime = Runtime::current();
  return runtime != nullptr && handle != nullptr ? runtime->requests.find(*handle) : nullptr;
}

int refuse(const char* call, const Request& request, const char* why) {
  return status_of(call, request.communicator()->handle(),
                   [&] { throw Failure(MPI_ERR_REQUEST, why); });
}

template <Name name>
int start(MPI_Request* handle) {
  if (Request* request = carried_by(handle)) {
    return status_of(name.text, request->communicator()->handle(), [&] {
      request->start();
      Runtime::current()->requests.note_started();
    });
  }
  if (Runtime* runtime = Runtime::current()) runtime->progress.note_begun();
  return call_mpi<name>(handle);
}

template <Name name>
int start_all(int count, MPI_Request* handles) {
  if (count <= 0 || handles == nullptr) return call_mpi<name>(count, handles);
  for (MPI_Request& handle : std::span(handles, count)) {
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
  Runtime::current()->requests.remove(*handle);
  return MPI_SUCCESS;
}

template <Name name>
int cancel(MPI_Request* handle) {
  const Request* request = carried_by(handle);
  return request != nullptr ? refuse(name.text, *request, "a collective cannot be cancelled")
                            : call_mpi<name>(handle);
}

}  // namespace

std::vector<Replacement> request_calls() {
  return {LANDFALL_REPLACE(MPI_Start, start),
          LANDFALL_REPLACE(MPI_Startall, start_all),
          LANDFALL_REPLACE(MPI_Wait, wait),
          LANDFALL_REPLACE(MPI_Waitall, wait_all),
          LANDFALL_REPLACE(MPI_Waitany, wait_any),
          LANDFALL_REPLACE(MPI_Waitsome, wait_some),
          LANDFALL_REPLACE(MPI_Test, test),
          LANDFALL_REPLACE(MPI_Testall, test_all),
          LANDFALL_REPLACE(MPI_Testany, test_any),
          LANDFALL_REPLACE(MPI_Testsome, test_some),
          LANDFALL_REPLACE(MPI_Request_get_status, get_status),
          replace<"MPI_Request_get_status_all">(test_all<"MPI_Request_get_status_all">),
          replace<"MPI_Request_get_status_any">(test_any<"MPI_Request_get_status_any">),
          replace<"MPI_Request_get_status_some">(test_some<"MPI_Request_get_status_some">),
          LANDFALL_REPLACE(MPI_Request_free, free),
          LANDFALL_REPLACE(MPI_Cancel, cancel)};
}

}  // namespace landfall::mpi
