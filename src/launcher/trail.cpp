#include "launcher/trail.hpp"

#include <algorithm>

#include "bootstrap/fields.hpp"
#include "landfall/error.hpp"

namespace landfall {
namespace {

/// Earlier runs are still counted.
constexpr std::size_t kRunsWithMarks = 1000;

/// The mark of that name, or nothing.
std::string mark_named(const Marks& marks, const std::string& name) {
  const auto found = marks.lower_bound(name + '=');
  return found != marks.end() && name_in(*found) == name ? *found : "";
}

/// A variable that is only removed does not count.
bool has_changed(const Marks& now, const std::string& earlier_mark) {
  return !now.contains(earlier_mark) && !mark_named(now, name_in(earlier_mark)).empty();
}

/// Names what `trail` has changed since that run, and `marks` still has.
std::string old_value_in(const Marks& marks, const Trail& trail, std::size_t run) {
  for (const std::string& mark : trail.runs[run].marks) {
    if (marks.contains(mark) && has_changed(trail.runs.back().marks, mark))
      return subject_of(name_in(mark));
  }
  return "";
}

bool has_new_value(const Marks& marks, const Trail& trail, std::size_t run) {
  const Marks& now = trail.runs.back().marks;
  return std::ranges::any_of(trail.runs[run].marks, [&](const std::string& mark) {
    return has_changed(now, mark) && marks.contains(mark_named(now, name_in(mark)));
  });
}

/// One of two trails, counted from the last job that either knows them to have shared.
struct Side {
  Side(const Trail& own, const Trail& other) : trail(own) {
    for (std::size_t run = 0; run < own.runs.size(); ++run) {
      if (other.companions.contains(own.runs[run].id)) job = run;
    }
  }

  std::size_t count() const { return trail.runs.size() - 1 - job; }
  const Marks& marks() const { return trail.runs.back().marks; }
  /// An operator who tries again after a refusal means it.
  bool insists() const { return trail.is_second_try && count() > 0; }

  bool shares_last_change_of(const Side& other) const {
    return other.count() > 0 && has_new_value(marks(), other.trail, other.trail.runs.size() - 2);
  }

  std::string old_value_of(const Side& other) const {
    for (std::size_t run = other.job + 1; run < other.trail.runs.size() && !insists(); ++run) {
      if (std::string name = old_value_in(marks(), other.trail, run); !name.empty()) return name;
    }
    return "";
  }

  const Trail& trail;
  std::size_t job = 0;
};

std::string pack_set(const std::set<std::string>& set) {
  return pack(Fields(set.begin(), set.end()));
}

std::set<std::string> unpack_set(const std::string& packed) {
  const Fields fields = unpack(packed);
  return {fields.begin(), fields.end()};
}

}  // namespace

void Trail::begin(Run run) {
  is_second_try = runs.size() > 1 && runs.back().marks == run.marks;
  if (is_second_try) runs.pop_back();
  runs.push_back(std::move(run));
  if (runs.size() > kRunsWithMarks + 1) runs[runs.size() - kRunsWithMarks - 1].marks.clear();
}

Trail Trail::abridged() const {
  Trail shorter = *this;
  for (std::size_t run = 0; run + 1 < runs.size(); ++run) {
    std::erase_if(shorter.runs[run].marks,
                  [&](const std::string& mark) { return !has_changed(runs.back().marks, mark); });
  }
  return shorter;
}

std::string encode(const Trail& trail) {
  Fields fields{trail.is_second_try ? "again" : "", pack_set(trail.companions)};
  for (const Trail::Run& run : trail.runs)
    fields.insert(fields.end(), {run.id, pack_set(run.marks)});
  return pack(fields);
}

Trail decode_trail(const std::string& bytes) try {
  const Fields fields = unpack(bytes);
  if (fields.size() < 4) return {};
  Trail trail{.runs = {}, .companions = unpack_set(fields[1]), .is_second_try = !fields[0].empty()};
  for (std::size_t field = 2; field + 1 < fields.size(); field += 2)
    trail.runs.push_back({fields[field], unpack_set(fields[field + 1])});
  return trail;
} catch (const Error&) {
  return {};
}

RunOrder compare_trails(const Trail& own, const Trail& other) {
  const Side here(own, other);
  const Side there(other, own);
  RunOrder order{.other_id = other.runs.back().id,
                 .other_has_moved_on = !old_value_in(here.marks(), other, 0).empty(),
                 .has_moved_on = !old_value_in(own.runs.front().marks, own, 0).empty()};
  const bool is_even = here.count() == there.count();
  if (is_even && here.shares_last_change_of(there) && there.shares_last_change_of(here))
    return order;

  const bool other_has_more = there.count() > here.count();
  const Side& first = other_has_more ? there : here;
  const Side& last = other_has_more ? here : there;
  const std::size_t same_count = first.job + last.count();
  if (!is_even && !last.insists())
    order.change = old_value_in(last.marks(), first.trail, same_count);
  if (!order.change.empty() && !has_new_value(last.marks(), first.trail, same_count)) {
    order.place = other_has_more ? RunOrder::Place::ahead : RunOrder::Place::behind;
    return order;
  }
  if (order.change.empty()) order.change = last.old_value_of(first);
  if (order.change.empty()) order.change = first.old_value_of(last);
  if (!order.change.empty()) order.place = RunOrder::Place::in_doubt;
  return order;
}

}  // namespace landfall
