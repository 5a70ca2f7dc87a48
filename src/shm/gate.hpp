#pragma once

#include <cstdint>

namespace landfall {

/// A page that one process alone has, at a random address, with a random word in it.
///
/// process_vm_readv and process_vm_writev name a process by its pid, which passes to another once
/// it has died. But they take their parts in order, from one address space, and stop at the first
/// that is not mapped. So a call whose first part is the gate reaches its owner or nobody.
class Gate {
 public:
  /// All zeroes is no gate.
  struct Key {
    std::uint64_t address;
    std::uint64_t word;
  };

  /// It has no key if its address cannot be had, as under ThreadSanitizer.
  Gate();
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate();

  const Key& key() const { return key_; }
  /// Refuses every call that has yet to begin. Any thread may call.
  void shut() const;

 private:
  Key key_{};
};

}  // namespace landfall
