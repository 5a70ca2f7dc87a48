#pragma once

#include "transport/udp/put.hpp"

namespace landfall {

/// What one lane has to copy within its node. The order of the queue honours any fence.
class LocalPuts {
 public:
  bool empty() const { return puts_.empty(); }

  void push(const Put& put) {
    bytes_ += put.bytes;
    puts_.push(put);
  }

  Put take_piece(std::uint64_t most) {
    const Put piece = puts_.front().cut(most);
    if (puts_.front().bytes == 0) puts_.pop();
    bytes_ -= piece.bytes;
    return piece;
  }

  // As those of Flow.
  std::uint64_t spare() const { return bytes_; }
  std::optional<Put> lend(std::uint64_t most) {
    const std::optional<Put> loan = cut_loan(puts_, most);
    if (loan) bytes_ -= loan->bytes;
    return loan;
  }

 private:
  Queue<Put> puts_;
  std::uint64_t bytes_ = 0;
};

}  // namespace landfall
