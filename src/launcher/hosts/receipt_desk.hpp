#pragma once

#include <map>
#include <vector>

#include "bootstrap/output_receipt.hpp"
#include "launcher/descriptors.hpp"

namespace landfall {

/// The deputy's end of each OutputReceipt. It counts frames of output.
class ReceiptDesk {
 public:
  ReceiptDesk() { std::tie(own_end_, ranks_end_) = open_packet_sockets(); }

  /// In the launcher, for itself and its ranks.
  void bequeath() const {
    const int kept = ::fcntl(ranks_end_.get(), F_DUPFD, kBeyondScripts);
    ::setenv(kReceiptsVariable, describe_link(kept, kept).c_str(), 1);
  }

  int fd() const { return own_end_.get(); }
  void note_sent() { ++sent_; }
  void note_written() { ++written_; }
  bool is_all_written() const { return written_ == sent_; }

  /// `send_all` must send all output that has been made so far. It is told whether a sync must
  /// follow.
  template <class SendAll>
  void take_requests(SendAll send_all) {
    std::vector<Fd> askers;
    bool syncs = false;
    while (auto packet = receive_packet(fd())) {
      askers.push_back(std::move(packet->attached));
      syncs |= packet->bytes == OutputReceipt::kSynced;
    }
    if (!askers.empty()) send_all(syncs);
    for (Fd& asker : askers) waiting_.emplace(sent_, std::move(asker));
  }

  void answer(bool has_lost_head) {
    const auto end = waiting_.upper_bound(written_);
    for (auto each = waiting_.begin(); each != end; ++each) send_packet(each->second.get(), "y");
    waiting_.erase(waiting_.begin(), has_lost_head ? waiting_.end() : end);
  }

 private:
  /// A script may redirect those below for its own use.
  static constexpr int kBeyondScripts = 10;

  Fd own_end_;
  Fd ranks_end_;
  std::uint64_t sent_ = 0;
  std::uint64_t written_ = 0;
  std::multimap<std::uint64_t, Fd> waiting_;  ///< By the frames that each waits for.
};

}  // namespace landfall
