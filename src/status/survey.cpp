#include "status/survey.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

/// With all headers, that is under the smallest MTU.
constexpr std::size_t kPartBytes = 1024;
constexpr std::size_t kMostParts = 4096;
/// An engine may leave a datagram unread for 25 ms.
constexpr Duration kRetryAfter = std::chrono::milliseconds(120);
constexpr int kFewestTries = 3;
constexpr Duration kKeptFor = std::chrono::seconds(10);

}  // namespace

void Survey::begin(const std::vector<int>& nodes, Time now) {
  finish();
  ++number_;
  is_asking_ = true;
  answered_at_ = now;
  for (const int node : nodes) unsent_.push_back({node, 0});
}

void Survey::complain_to(int node) const { send(node, {Head::Kind::complaint}); }

void Survey::send(int node, const Head& head, Bytes body) const {
  std::vector<std::byte> message;
  append(message, bytes_of(head));
  append(message, body);
  host_.send(node, std::move(message));
}

void Survey::receive(int sender, Bytes message, Time now) {
  const std::optional<Head> head = take<Head>(message);
  if (!head) return;
  if (head->kind == Head::Kind::request) serve(sender, *head, now);
  if (head->kind == Head::Kind::answer) take_answer(sender, *head, message, now);
  if (head->kind == Head::Kind::complaint) host_.on_complaint(sender);
}

void Survey::serve(int asker, const Head& head, Time now) {
  Served& served = served_[asker];
  if (head.survey > served.survey && head.part == 0)
    served = {head.survey, now, write_report(host_.own_report(asker))};
  const std::size_t parts = divide_up(served.report.size(), kPartBytes);
  if (head.survey != served.survey || head.part >= parts) return;
  const Bytes rest = Bytes(served.report).subspan(head.part * kPartBytes);
  send(asker, {Head::Kind::answer, head.survey, head.part, static_cast<std::uint16_t>(parts)},
       rest.first(std::min(rest.size(), kPartBytes)));
}

void Survey::take_answer(int sender, const Head& head, Bytes body, Time now) {
  if (head.survey != number_ || head.part >= head.parts || head.parts > kMostParts) return;
  const auto asks_for_it = [&](const Request& request) {
    return request.node == sender && request.part == head.part;
  };
  if (std::erase_if(out_, asks_for_it) == 0 && std::erase_if(unsent_, asks_for_it) == 0) return;
  answered_at_ = now;
  if (head.part == 0) {
    parts_[sender].resize(head.parts);
    for (std::uint16_t part = 1; part < head.parts; ++part) unsent_.push_front({sender, part});
  }
  parts_[sender][head.part].assign(body.begin(), body.end());
}

std::optional<std::vector<NodeReport>> Survey::advance(Time now) {
  std::erase_if(served_, [&](const auto& entry) { return now - entry.second.at > kKeptFor; });
  if (!is_asking_) return std::nullopt;
  for (; !out_.empty() && now - out_.front().sent >= kRetryAfter; out_.pop_front())
    unsent_.push_back(out_.front());
  const bool has_tried_all =
      std::ranges::all_of(unsent_, [](auto& request) { return request.tries >= kFewestTries; }) &&
      std::ranges::all_of(out_, [](auto& request) { return request.tries > kFewestTries; });
  if ((unsent_.empty() && out_.empty()) || (has_tried_all && now - answered_at_ >= kLongestLull))
    return finish();
  for (; !unsent_.empty() && out_.size() < kMostRequests; unsent_.pop_front()) {
    const Request& request = unsent_.front();
    send(request.node, {Head::Kind::request, number_, request.part});
    out_.push_back({request.node, request.part, request.tries + 1, now});
  }
  return std::nullopt;
}

std::vector<NodeReport> Survey::finish() {
  is_asking_ = false;
  unsent_.clear();
  out_.clear();
  std::vector<NodeReport> reports;
  for (const auto& [node, parts] : std::exchange(parts_, {})) {
    std::vector<std::byte> whole;
    for (const std::vector<std::byte>& part : parts) append(whole, part);
    std::optional<NodeReport> report = read_node_report(whole);
    if (report && report->head.node == node) reports.push_back(std::move(*report));
  }
  return reports;
}

Time Survey::deadline() const { return out_.empty() ? kNever : out_.front().sent + kRetryAfter; }

}  // namespace landfall
