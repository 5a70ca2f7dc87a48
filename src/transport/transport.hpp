#pragma once

#include "base/bytes.hpp"

namespace landfall {

/// Names one step's receive area alike on all members. Never 0.
using WindowId = std::uint64_t;

/// A receive area that other ranks may write to.
class Window {
 public:
  Window() = default;
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  virtual ~Window() = default;

  /// Part of the block from `source`. No part comes twice. False if it does not fit.
  virtual bool place(std::uint32_t source, std::uint64_t offset, Bytes bytes) = 0;
};

/// One block for a rank of another node.
struct Write {
  int target = 0;            ///< A world rank.
  std::uint32_t source = 0;  ///< What the target's Window knows the block by.
  Bytes bytes;               ///< Read until the window is closed.
  /// About how many ranks write to the target in this step. They share what it may get unasked.
  std::uint32_t writers = 1;
};

/// How a rank reaches the ranks of other nodes. Nothing here waits, and nothing has an order.
class Transport {
 public:
  Transport() = default;
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  virtual ~Transport() = default;

  /// Writes of other ranks to `id` land from now on, those that came early included.
  virtual void open(WindowId id, Window& window) = 0;
  /// The block lands once its target has opened `id`, as this rank must have. Only the target
  /// learns when.
  virtual void write(WindowId id, const Write& block) = 0;
  /// Every target is known to have opened `id`, so one that does not answer is not merely late.
  virtual void assume_open(WindowId id) = 0;
  /// Nothing more lands, and this rank's own writes to `id` are cancelled.
  virtual void close(WindowId id) = 0;

  /// A small message, delivered exactly once.
  virtual void send(int rank, Bytes message) = 0;
};

}  // namespace landfall
