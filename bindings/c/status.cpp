#include "status.hpp"

#include <new>

namespace {

using landfall::Code;

static_assert(static_cast<int>(Code::invalid_argument) == LF_INVALID_ARGUMENT);
static_assert(static_cast<int>(Code::node_silent) == LF_NODE_SILENT);

thread_local std::string last_message;
thread_local lf_error last_error = {LF_OK, -1, -1, 0, ""};

lf_status record(const lf_error& error) noexcept {
  last_error = error;
  try {
    last_message = error.message;
    last_error.message = last_message.c_str();
  } catch (const std::bad_alloc&) {
    last_error.message = lf_status_name(error.status);
  }
  return error.status;
}

}  // namespace

lf_status landfall::c::record_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    const auto status = static_cast<lf_status>(error.code());
    return record({status, error.rank(), error.node(), error.step(), error.what()});
  } catch (const std::bad_alloc&) {
    return lf_fail(LF_OUT_OF_MEMORY, "the process is out of memory");
  } catch (const std::exception& error) {
    return lf_fail(LF_INTERNAL, error.what());
  }
}

const lf_error* lf_last_error() { return &last_error; }

const char* lf_status_name(lf_status status) {
  if (status == LF_OK) return "ok";
  if (status == LF_INTERNAL) return "internal";
  return landfall::to_string(static_cast<Code>(status));
}

lf_status lf_fail(lf_status status, const char* message) {
  return record({status, -1, -1, 0, message != nullptr ? message : ""});
}
