#include "runtime/in_forked_child.hpp"

#include <pthread.h>

#include <mutex>
#include <set>

namespace landfall {
namespace {

struct Actions {
  std::mutex mutex;
  std::set<const std::function<void()>*> all;
};

/// Never destroyed, since an exit handler may still end a job, or fork.
Actions& actions() {
  static Actions* const kActions = [] {
    pthread_atfork([] { actions().mutex.lock(); }, [] { actions().mutex.unlock(); },
                   [] {
                     for (const auto* action : actions().all) (*action)();
                     // The child may close what they act on, and reuse its numbers.
                     actions().all.clear();
                     actions().mutex.unlock();
                   });
    return new Actions;
  }();
  return *kActions;
}

}  // namespace

InForkedChild::InForkedChild(std::function<void()> action) : action_(std::move(action)) {
  const std::scoped_lock lock(actions().mutex);
  actions().all.insert(&action_);
}

InForkedChild::~InForkedChild() {
  const std::scoped_lock lock(actions().mutex);
  actions().all.erase(&action_);
}

}  // namespace landfall
