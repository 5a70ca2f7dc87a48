#include "base/unwinding_watch.hpp"

#include <cxxabi.h>
#include <pthread.h>

#include <atomic>
#include <exception>
#include <memory>
#include <mutex>

namespace landfall {
namespace {

/// What __cxa_get_globals() points to, as the Itanium C++ ABI lays it out.
struct ExceptionGlobals {
  void* caught;
  unsigned uncaught;
};

struct Thread {
  std::mutex mutex;
  ExceptionGlobals* globals = reinterpret_cast<ExceptionGlobals*>(abi::__cxa_get_globals());
};

using Handle = std::shared_ptr<Thread>;

void forget(void* value) {
  const std::unique_ptr<Handle> thread(static_cast<Handle*>(value));
  const std::scoped_lock lock((*thread)->mutex);
  (*thread)->globals = nullptr;
}

/// Under a key, since a thread_local may be destroyed before another whose destructor calls this.
Handle this_thread() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    pthread_key_create(&key, forget);
    return key;
  }();
  auto* thread = static_cast<Handle*>(pthread_getspecific(kKey));
  if (thread == nullptr) pthread_setspecific(kKey, thread = new Handle(std::make_shared<Thread>()));
  return *thread;
}

}  // namespace

std::function<bool()> watch_unwinding() {
  return [thread = this_thread(), depth = static_cast<unsigned>(std::uncaught_exceptions())] {
    const std::scoped_lock lock(thread->mutex);
    return thread->globals != nullptr && std::atomic_ref(thread->globals->uncaught).load() >= depth;
  };
}

}  // namespace landfall
