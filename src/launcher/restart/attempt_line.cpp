#include "launcher/restart/attempt_line.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace landfall {
namespace {

/// A gather needs everybody to have had the last one, so only the start, or one part or answer, can
/// be missing, with a `closed` and a `failed` after it.
constexpr std::size_t kMostMissing = 3;

/// Any number of these may come between those.
bool counts_as_missing(const Fields& envelope) {
  return envelope[3] != message::kPartialJob && envelope[3] != message::kStopped;
}

}  // namespace

AttemptLine::AttemptLine(AttemptPlan plan, int place, Duration timeout, Mesh* mesh)
    : plan_(std::move(plan)), place_(place), mesh_(mesh), received_(plan_.members.size()) {
  const auto places = static_cast<int>(plan_.members.size());
  if (place == 0) hub_.emplace(Party{.nodes = places, .layout = "", .timeout = timeout});
}

void AttemptLine::start() {
  transmit({message::kStart, ""});
  take({message::kStart, ""});
}

void AttemptLine::take(Fields fields) {
  if (is_message(fields, message::kStart, 1))
    fields = {message::kStart, mesh_ != nullptr ? mesh_->route() : "", std::to_string(plan_.tag)};
  own_messages_.push_back(std::move(fields));
}

void AttemptLine::deliver(const LauncherId& sender, const Fields& envelope, Time now) {
  const auto member = std::ranges::find(plan_.members, sender, &Member::id);
  if (member == plan_.members.end() || envelope[1] != std::to_string(plan_.tag)) return;
  const auto place = static_cast<int>(member - plan_.members.begin());
  if (!talks_to(place) || envelope[2] != std::to_string(received_[place] + 1)) return;
  ++received_[place];
  Fields fields(envelope.begin() + 3, envelope.end());
  if (hub_) {
    hub_->receive(place, fields, now);
  } else {
    take(std::move(fields));
  }
}

void AttemptLine::repeat_for(const LauncherId& id) {
  for (int place = 0; place < std::ssize(plan_.members); ++place) {
    if (!talks_to(place) || plan_.members[place].id() != id) continue;
    for (const Fields& envelope : recent_) mesh_->send(id, envelope);
  }
}

std::optional<int> AttemptLine::find_place(const auto& is_lost) const {
  for (int place = 0; place < std::ssize(plan_.members); ++place) {
    if (place != place_ && is_lost(plan_.members[place].id())) return place;
  }
  return std::nullopt;
}

std::optional<int> AttemptLine::unreachable_node() const {
  return find_place([&](const LauncherId& id) { return mesh_->is_unanswered(id); });
}

std::optional<int> AttemptLine::silent_node(Duration limit) const {
  const Time since = clock_now() - limit;
  return find_place([&](const LauncherId& id) { return mesh_->is_unanswered_since(id, since); });
}

Time AttemptLine::deadline() const {
  if (!own_messages_.empty()) return {};
  return hub_ ? hub_->deadline() : kNever;
}

std::vector<Fields> AttemptLine::advance(Time now) {
  if (hub_ && now >= hub_->deadline()) {
    late_place_ = 0;
    while (hub_->has_part(late_place_)) ++late_place_;
    hub_->check_deadline(now);
  }
  broadcast();
  return std::exchange(own_messages_, {});
}

void AttemptLine::excuse(Duration pause) {
  if (hub_) hub_->excuse(pause);
}

void AttemptLine::send(const Fields& fields) {
  if (!hub_) return transmit(fields);
  hub_->receive(0, fields, clock_now());
  broadcast();
}

void AttemptLine::broadcast() {
  if (!hub_) return;
  for (Fields& fields : hub_->take_broadcasts()) {
    transmit(fields);
    own_messages_.push_back(std::move(fields));
  }
}

void AttemptLine::transmit(const Fields& fields) {
  Fields& envelope =
      recent_.emplace_back(Fields{kEnvelope, std::to_string(plan_.tag), std::to_string(++sent_)});
  envelope.insert(envelope.end(), fields.begin(), fields.end());
  for (int place = 0; place < std::ssize(plan_.members); ++place) {
    if (talks_to(place)) mesh_->send(plan_.members[place].id(), envelope);
  }
  while (std::cmp_greater(std::ranges::count_if(recent_, counts_as_missing), kMostMissing))
    recent_.pop_front();
}

}  // namespace landfall
