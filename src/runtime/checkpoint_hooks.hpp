#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "landfall/error.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// What the program runs before each checkpoint. Any thread may add and remove hooks, and so may a
/// hook. None is run or destroyed under the lock.
class CheckpointHooks {
 public:
  using Hook = std::shared_ptr<const std::function<void()>>;

  /// One checkpoint's way through the hooks, in the order of their adding.
  class Run {
   public:
    explicit Run(CheckpointHooks& hooks) : hooks_(hooks) {
      const std::scoped_lock lock(hooks_.mutex_);
      if (std::exchange(hooks_.is_running_, true)) {
        throw Error(Code::invalid_argument, "checkpoint: another one is still running its hooks");
      }
      last_ = HookId{hooks_.added_};
    }
    Run(const Run&) = delete;
    Run& operator=(const Run&) = delete;
    ~Run() {
      const std::scoped_lock lock(hooks_.mutex_);
      hooks_.is_running_ = false;
    }

    /// Null at the end. A hook that was added meanwhile waits for the next checkpoint.
    Hook next() {
      const std::scoped_lock lock(hooks_.mutex_);
      const auto found = hooks_.by_id_.upper_bound(done_);
      if (found == hooks_.by_id_.end() || found->first > last_) return nullptr;
      done_ = found->first;
      return found->second;
    }

   private:
    CheckpointHooks& hooks_;
    HookId done_{}, last_{};
  };

  HookId add(std::function<void()> call) {
    const Hook hook = std::make_shared<Hook::element_type>(std::move(call));
    const std::scoped_lock lock(mutex_);
    return by_id_.emplace(HookId{++added_}, hook).first->first;
  }

  /// Says whether there was such a hook.
  bool remove(HookId id) {
    Hooks::node_type removed;
    const std::scoped_lock lock(mutex_);
    removed = by_id_.extract(id);
    return !removed.empty();
  }

  void clear() {
    Hooks removed;
    const std::scoped_lock lock(mutex_);
    removed.swap(by_id_);
  }

 private:
  using Hooks = std::map<HookId, Hook>;

  std::mutex mutex_;
  Hooks by_id_;
  std::uint64_t added_ = 0;
  bool is_running_ = false;
};

}  // namespace landfall
