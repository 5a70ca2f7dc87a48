#include "launcher/bulletins.hpp"

#include <algorithm>

#include "base/format.hpp"

namespace landfall {

void Bulletins::add(const Fd& file, std::string_view run) {
  if (size_of_file(file) < sizeof(Bulletin)) throw Error(Code::startup, "its page is too short");
  std::erase_if(pages_, [&](const Page& page) {
    const bool is_over = page->is_over.load();
    if (is_over) steps_of_ended_jobs_ += page->steps.load();
    return is_over;
  });
  pages_.push_back({Mapping(file)});
  pages_.back()->run.set(run);
  show_on(pages_.back());
}

bool Bulletins::is_slow() const {
  return std::ranges::any_of(pages_,
                             [](const Page& page) { return page->is_slow && !page->is_over; });
}

std::uint64_t Bulletins::steps() const {
  std::uint64_t sum = steps_of_ended_jobs_;
  for (const Page& page : pages_) sum += page->steps.load();
  return sum;
}

double Bulletins::steps_per_second() const {
  double most = 0;
  for (const Page& page : pages_) {
    if (!page->is_over.load()) most = std::max(most, page->steps_per_second.load());
  }
  return most;
}

void Bulletins::show(const std::vector<int>& spares, int restarts, int most_restarts) {
  spares_ = static_cast<int>(spares.size());
  spare_names_ = spares.empty() ? "" : name_all("launcher", spares);
  restarts_ = restarts;
  most_restarts_ = most_restarts;
  for (const Page& page : pages_) show_on(page);
}

void Bulletins::show_on(const Page& page) const {
  page->spare_names.set(spare_names_);
  page->spares.store(spares_);
  page->restarts.store(restarts_);
  page->most_restarts.store(most_restarts_);
}

}  // namespace landfall
