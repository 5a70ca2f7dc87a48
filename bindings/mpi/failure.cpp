#include "failure.hpp"

#include <fmt/core.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <map>
#include <mutex>

#include "base/scope_exit.hpp"
#include "interpose.hpp"
#include "landfall/error.hpp"
#include "landfall/pe.hpp"

namespace landfall::mpi {
namespace {

std::atomic<bool> is_finalizing = false;

std::string text_of(int code) {
  std::string text(MPI_MAX_ERROR_STRING, '\0');
  int length = 0;
  PMPI_Error_string(code, text.data(), &length);
  text.resize(length);
  return text;
}

/// MPI has few codes to give, so each class has one, which holds the latest message. Returns the
/// bare class where MPI answers such a code with some other text, as MPICH 4.0 does.
int code_with_message(int error_class, const std::string& message) {
  // MPICH 5 frees its added codes before MPI_Finalize runs any callback.
  if (is_finalizing) return error_class;
  static std::mutex mutex;
  static auto& codes = *new std::map<int, int>;  // The destructors of globals may call MPI.
  const std::scoped_lock lock(mutex);
  const auto [entry, is_new] = codes.try_emplace(error_class, error_class);
  if (is_new) PMPI_Add_error_code(error_class, &entry->second);
  const std::string text = message.substr(0, MPI_MAX_ERROR_STRING - 2);
  PMPI_Add_error_string(entry->second, text.c_str());
  return text_of(entry->second).find(text) != std::string::npos ? entry->second : error_class;
}

int class_of(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) return MPI_ERR_NO_MEM;
  if (const auto* failure = dynamic_cast<const Failure*>(&error)) return failure->error_class();
  const auto* own = dynamic_cast<const Error*>(&error);
  return own != nullptr && own->code() == Code::out_of_memory ? MPI_ERR_NO_MEM : MPI_ERR_OTHER;
}

std::atomic<bool> raised = false;
std::atomic<bool> handled = false;

}  // namespace

bool errors_are_fatal(MPI_Comm communicator) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  PMPI_Comm_get_errhandler(communicator, &handler);
  bool fatal = handler == MPI_ERRORS_ARE_FATAL;
#ifdef MPI_ERRORS_ABORT
  fatal = fatal || handler == MPI_ERRORS_ABORT;
#elif defined(OPEN_MPI)
  // This backend also serves Open MPI 5, which has that handler.
  // The program may have its own copy of the object, and this pointer follows that.
  static const auto* const kAborts =
      static_cast<MPI_Errhandler*>(mpi_symbol("ompi_mpi_errors_abort_addr"));
  fatal = fatal || (kAborts != nullptr && handler == *kAborts);
#endif
  PMPI_Errhandler_free(&handler);
  return fatal;
}

void check(int status) {
  if (status == MPI_SUCCESS) return;
  int error_class = MPI_ERR_OTHER;
  PMPI_Error_class(status, &error_class);
  throw Failure(error_class, text_of(status));
}

int code_for(const char* call, MPI_Comm communicator, const std::exception& error) {
  const auto* own = dynamic_cast<const Error*>(&error);
  const bool ends_job = own != nullptr && own->ends_job();
  if (ends_job && detail::pe_is_after_global_exit()) detail::pe_global_exit().load()->follow();
  const bool is_fatal = errors_are_fatal(communicator);
  if (ends_job && !is_fatal) handled = true;
  // Last, or the FaultWatch could end the process before the cause is printed.
  const ScopeExit notes([&] {
    if (ends_job) raised = true;
  });
  const std::string message = fmt::format("landfall: {}: {}", call, error.what());
  const int error_class = class_of(error);
  const int code = code_with_message(error_class, message);
  // A fatal handler cuts the message short, or it is lost as the launcher ends the job.
  if (code == error_class || is_fatal) {
    std::fputs((message + '\n').c_str(), stderr);
  }
  return code;
}

void fail_on_all(Job& job, const std::exception& error) {
  const auto* own = dynamic_cast<const Error*>(&error);
  if (own != nullptr && own->ends_job()) throw;
  if (dynamic_cast<const Disagreement*>(&error) != nullptr) throw;
  std::array<char, MPI_MAX_ERROR_STRING> reason{};  // The heap may be what has failed.
  fmt::format_to_n(reason.data(), reason.size() - 1, "an MPI call that has begun cannot go on: {}",
                   error.what());
  job.abort(reason.data());
  job.check();
  throw;
}

void note_finalizing() { is_finalizing = true; }

bool job_failure_raised() { return raised; }

bool job_failure_handled() { return handled; }

}  // namespace landfall::mpi
