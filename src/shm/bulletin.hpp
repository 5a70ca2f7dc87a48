#pragma once

#include <array>
#include <atomic>
#include <string>
#include <string_view>

namespace landfall {

/// Words for people. One who reads while they change may get parts of both texts.
class SharedText {
 public:
  void set(std::string_view text) {
    for (std::size_t i = 0; i < letters_.size(); ++i)
      letters_[i].store(i < text.size() ? text[i] : '\0', std::memory_order_relaxed);
  }
  std::string get() const {
    const std::string all(letters_.begin(), letters_.end());
    return all.substr(0, all.find('\0'));
  }

 private:
  std::array<std::atomic<char>, 400> letters_;
};

/// A page that an engine shares with `landfall run`. It starts as all zeroes.
struct Bulletin {
  // The engine writes these.
  std::atomic<std::uint64_t> steps;      ///< The sum over its ranks.
  std::atomic<double> steps_per_second;  ///< Of its average rank, lately.
  std::atomic<bool> is_slow;             ///< Its machine has stayed slow, and another would help.
  SharedText why_slow;
  std::atomic<bool> is_over;

  // The launcher writes these. All but the first only if the job may restart.
  SharedText run;
  std::atomic<int> spares;
  SharedText spare_names;
  std::atomic<int> restarts;
  std::atomic<int> most_restarts;
};

}  // namespace landfall
