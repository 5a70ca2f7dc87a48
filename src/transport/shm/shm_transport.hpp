#pragma once

#include "transport/send_queue.hpp"

namespace landfall {

/// Carries out accesses to the heaps of this node, by copying.
class ShmTransport final : public HeapTransport {
 public:
  explicit ShmTransport(LocalHeaps& heaps) : heaps_(heaps) {}

  void post(const Access& access) override { queue_.push(access); }
  Queue<AccessId>& completions() override { return table_.completions(); }

  /// Copies about `most` bytes. False if there was nothing to do.
  bool progress(std::uint64_t most);

 private:
  void carry_out(OpenAccess& access, std::uint64_t offset, std::span<std::byte> part);
  void ask(const Access& access, std::uint64_t offset, std::span<std::byte> part);
  void finish(OpenAccess& access, std::uint64_t bytes);

  LocalHeaps& heaps_;
  AccessTable table_;
  SendQueue queue_{table_};
};

}  // namespace landfall
