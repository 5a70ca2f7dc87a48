#include "vote/tally.hpp"

namespace landfall {

bool Tally::advance(std::span<const VoteMessage> inbox, const Send& send) {
  for (; !rounds_.empty(); rounds_ = rounds_.subspan(1)) {
    if (early_ && seen_ == inbox.size()) return false;
    seen_ = inbox.size();
    if (!early_) {
      early_ = inbox.size();
      sum_.header.round = static_cast<std::uint8_t>(rounds_.front().depth);
      sum_.header.part = static_cast<std::uint8_t>(rounds_.front().own_part);
      std::vector<std::byte> message;
      sum_.write(message);
      for (const int position : rounds_.front().send_to) send(position, message);
    }
    if (!finish_round(inbox)) return false;
    early_.reset();
  }
  return true;
}

bool Tally::finish_round(std::span<const VoteMessage> inbox) {
  const Round& round = rounds_.front();
  std::vector<const VoteMessage*> shares(round.parts);
  shares[round.own_part] = &sum_;
  std::int16_t came_last = sum_.header.last_rank;
  for (std::size_t i = 0; i < inbox.size(); ++i) {
    const VoteHeader& header = inbox[i].header;
    if (header.phase != sum_.header.phase || header.round != round.depth) continue;
    if (header.part >= round.parts || shares[header.part] != nullptr) continue;
    shares[header.part] = &inbox[i];
    if (i >= *early_) came_last = header.last_rank;
  }
  if (std::ranges::count(shares, nullptr) != 0) return false;

  VoteMessage total = *shares.front();
  for (const VoteMessage* share : std::span(shares).subspan(1))
    total.add(share->header, share->values);
  // Entry votes leave as ranks enter, so their order tells. Commit votes leave together.
  if (total.header.phase == Phase::entry) total.header.last_rank = came_last;
  sum_ = std::move(total);
  return true;
}

Awaited find_awaited(std::span<const Round> rounds, std::span<const VoteMessage> inbox) {
  for (std::size_t index = 0; index < rounds.size(); ++index) {
    const Round& round = rounds[index];
    std::uint64_t heard = std::uint64_t{1} << round.own_part;
    for (const auto& [header, values] : inbox) {
      if (header.round == round.depth && header.part < round.parts)
        heard |= std::uint64_t{1} << header.part;
    }
    const std::uint64_t all = UINT64_MAX >> (64 - round.parts);
    if (heard != all) return {index, all & ~heard};
  }
  return {};
}

}  // namespace landfall
