// MPI's calls that start, complete and free requests. MPI's own call gets the whole array, and
// takes the handles of carried requests for inactive ones.

#include <algorithm>
#include <span>

#include "base/scope_exit.hpp"
#include "batch.hpp"

namespace landfall::mpi {
namespace {

/// Runs `call` with a request of MPI's own, which is in progress, in the place of `handle`.
template <class Call>
int with_unfinished(MPI_Request& handle, Call call) {
  const auto query = [](void* /*state*/, MPI_Status* /*status*/) -> int { return MPI_SUCCESS; };
  const auto free = [](void* /*state*/) -> int { return MPI_SUCCESS; };
  const auto cancel = [](void* /*state*/, int /*complete*/) -> int { return MPI_SUCCESS; };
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
  if ((batch.is_mixed() && batch.any_has_failed()) || batch.has_given_up()) {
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
  const int error_field = status != MPI_STATUS_IGNORE ? status->MPI_ERROR : MPI_SUCCESS;
  const int result = call_mpi<name>(count, handles, index, done, status);
  if (result != MPI_SUCCESS) return result;
  if (*index != MPI_UNDEFINED) {
    batch.note_completed(*index);
  } else if (!batch.active().empty()) {
    if (*done != 0) batch.note_mpi_is_idle();
    // MPI has seen only inactive requests, and may have written an empty status.
    if (status != MPI_STATUS_IGNORE) status->MPI_ERROR = error_field;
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
    if (batch.test(carried)) ended.push_back(carried);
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
  if (!batch.is_mixed()) batch.wait_for_all();
  if (batch.is_mixed() || batch.has_given_up()) {
    MixedArray array(batch, count, handles, statuses);
    array.wait();
    int done = 0;
    return array.conclude(done);
  }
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
