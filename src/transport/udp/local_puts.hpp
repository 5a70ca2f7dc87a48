#pragma once

#include "transport/udp/put.hpp"

namespace landfall {

/// What one lane has to copy within its node. The order of the queue honours any fence.
class LocalPuts {
 public:
  bool empty() const { return puts_.empty(); }

  void push(const Put& put) { puts_.push(put); }

  Put take_piece(std::uint64_t most) {
    const Put piece = puts_.front().cut(most);
    if (puts_.front().bytes == 0) puts_.pop();
    return piece;
  }

 private:
  Queue<Put> puts_;
};

}  // namespace landfall
