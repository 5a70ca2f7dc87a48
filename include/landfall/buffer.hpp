#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "landfall/export.h"

namespace landfall {

class Session;

/// Owns symmetric or private memory. Freeing is local: it waits for no other rank.
class LANDFALL_API Allocation {
 public:
  Allocation() = default;
  Allocation(std::shared_ptr<Session> session, std::span<std::byte> bytes)
      : session_(std::move(session)), bytes_(bytes) {}
  Allocation(Allocation&& other) noexcept
      : session_(std::move(other.session_)), bytes_(std::exchange(other.bytes_, {})) {}
  Allocation& operator=(Allocation other) noexcept {
    std::swap(session_, other.session_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  /// Aborts the job if a released or started plan still uses the memory.
  ~Allocation();

  /// Frees now. Throws, and keeps the memory, if a released or started plan still uses it.
  void reset();
  std::span<std::byte> bytes() const noexcept { return bytes_; }

  struct File {
    int descriptor = -1;  ///< The job's own: do not close it.
    std::uint64_t offset = 0;
  };
  /// Where symmetric bytes lie, for mapping them at a second address. Throws for other memory.
  File file() const;

 private:
  friend class Job;

  std::shared_ptr<Session> session_;
  std::span<std::byte> bytes_;
};

/// A typed Allocation that behaves like a span.
template <class T>
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(Allocation allocation) : allocation_(std::move(allocation)) {}

  T* data() const noexcept { return reinterpret_cast<T*>(allocation_.bytes().data()); }
  std::size_t size() const noexcept { return allocation_.bytes().size() / sizeof(T); }
  bool empty() const noexcept { return size() == 0; }
  T* begin() const noexcept { return data(); }
  T* end() const noexcept { return data() + size(); }
  T& operator[](std::size_t index) const noexcept { return data()[index]; }
  std::span<T> subspan(std::size_t offset, std::size_t count = std::dynamic_extent) const {
    return std::span<T>(data(), size()).subspan(offset, count);
  }
  void reset() { allocation_.reset(); }

 private:
  Allocation allocation_;
};

}  // namespace landfall
