#include "launcher/bulletins.hpp"

#include <algorithm>

namespace landfall {

void Bulletins::add(int node, const Fd& file, std::string_view run) {
  if (size_of_file(file) < sizeof(Bulletin)) throw Error(Code::startup, "its page is too short");
  std::erase_if(pages_, [&](const Page& page) {
    const bool is_over = page->is_over.load();
    if (is_over) steps_of_ended_jobs_ += page->steps.load();
    return is_over;
  });
  pages_.push_back({node, Mapping(file)});
  pages_.back()->run.set(run);
  show(pages_.back());
}

std::optional<Bulletins::SlowNode> Bulletins::slow() const {
  for (const Page& page : pages_) {
    if (page->is_slow.load() && !page->is_over.load()) return {{page.node, page->why_slow.get()}};
  }
  return std::nullopt;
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

void Bulletins::show_spares(int count, const std::string& names) {
  spares_ = count;
  spare_names_ = names;
  for (const Page& page : pages_) show(page);
}

void Bulletins::show_restarts(int used, int most) {
  restarts_ = used;
  most_restarts_ = most;
  for (const Page& page : pages_) show(page);
}

void Bulletins::show(const Page& page) const {
  page->spare_names.set(spare_names_);
  page->spares.store(spares_);
  page->restarts.store(restarts_);
  page->most_restarts.store(most_restarts_);
}

}  // namespace landfall
