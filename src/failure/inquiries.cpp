#include "failure/inquiries.hpp"

namespace landfall {

bool Inquiries::receive(Bytes message) {
  while (const std::optional<Inquiry> heard = take<Inquiry>(message)) {
    if (heard->node < 0 || heard->node >= node_.job.nodes) return false;
    Inquiry& known = about(static_cast<int>(heard->node));
    known.asked_at = std::max(known.asked_at, heard->asked_at);
    if (heard->answered_at <= known.answered_at) continue;
    known.answered_at = heard->answered_at;
    known.open_steps = heard->open_steps;
  }
  return message.empty();
}

void Inquiries::answer(const StepFilter& open_steps, Time now) {
  Inquiry& own = about(node_.index);
  own.answered_at = now;
  own.open_steps = open_steps;
}

std::vector<std::vector<std::byte>> Inquiries::beat(Time now, std::size_t most_bytes) {
  const Time oldest = std::max(now - node_.job.silence / 2, Time{});
  std::vector<std::vector<std::byte>> datagrams;
  std::erase_if(inquiries_, [&](const auto& entry) {
    const auto& [node, inquiry] = entry;
    UnmissedSteps& unmissed = node_.status.unmissed_steps[node];
    if (std::min(inquiry.asked_at, inquiry.answered_at) > oldest) {
      unmissed.set_all_but(inquiry.open_steps);
    } else {
      unmissed.clear();
    }
    if (inquiry.asked_at <= oldest) return true;
    if (datagrams.empty() || datagrams.back().size() + sizeof inquiry > most_bytes)
      datagrams.emplace_back();
    append(datagrams.back(), bytes_of(inquiry));
    return false;
  });
  return datagrams;
}

}  // namespace landfall
