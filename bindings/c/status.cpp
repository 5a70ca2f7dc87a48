#include "status.hpp"

#include <array>
#include <cstring>
#include <new>

#include "base/verdict_words.hpp"

namespace {

using landfall::Code;

static_assert(static_cast<int>(Code::invalid_argument) == LF_INVALID_ARGUMENT);
static_assert(static_cast<int>(Code::node_silent) == LF_NODE_SILENT);

// Not a string, which exit() would destroy before it runs the program's handlers.
thread_local std::array<char, 4096> last_message;
thread_local lf_error last_error = {LF_OK, -1, -1, 0, ""};

lf_status record(const lf_error& error) noexcept {
  const std::size_t length = strnlen(error.message, last_message.size() - 1);
  std::memmove(last_message.data(), error.message, length);  // It may be the last one.
  last_message[length] = 0;
  last_error = error;
  last_error.message = last_message.data();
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

int lf_is_agreed(const lf_error* error) {
  if (error == nullptr || error->message == nullptr) return 0;
  return landfall::says_agreed(static_cast<Code>(error->status), error->message) ? 1 : 0;
}

const char* lf_status_name(lf_status status) {
  if (status == LF_OK) return "ok";
  if (status == LF_INTERNAL) return "internal";
  return landfall::to_string(static_cast<Code>(status));
}

lf_status lf_fail(lf_status status, const char* message) {
  return record({status, -1, -1, 0, message != nullptr ? message : ""});
}
