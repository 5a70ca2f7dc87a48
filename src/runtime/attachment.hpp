#pragma once

#include <functional>
#include <memory>

#include "base/home_core.hpp"
#include "landfall/bootstrap.hpp"
#include "runtime/memory.hpp"
#include "settings/settings.hpp"
#include "shm/doorbells.hpp"
#include "shm/segment.hpp"

namespace landfall {

/// A rank's hold on its running engine.
struct Attachment {
  std::unique_ptr<Segment> segment;
  std::unique_ptr<Memory> memory;
  std::vector<ProcessMemory> neighbours;  ///< By local rank. It has no descriptors for them.
  std::unique_ptr<Doorbells> doorbells;
  RailSockets sockets;  ///< For the rank's own blocks and votes.
  Fd engine;            ///< A pidfd.
  Fd kill_switch;
  Fd bulletin;  ///< Until the launcher has it.
  HomeCore home;
  std::shared_ptr<const int> first_port;  ///< Null unless they are fixed.
};

/// Collective. Reserves the heap, starts one engine for each node, and connects this rank to its
/// own. What goes wrong on one rank is thrown on all. That holds for `prepare` too, which every
/// rank runs with the job's random id before any engine starts.
Attachment attach(Bootstrap& bootstrap, Settings settings, const HeapRequest& heap,
                  const std::function<void(std::uint64_t)>& prepare);

}  // namespace landfall
