#include "bootstrap/failure_line.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdio>
#include <mutex>
#include <thread>

#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/user_socket.hpp"
#include "base/verdict_words.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

/// The ranks of a machine learn of a failure within about this of each other.
constexpr std::chrono::seconds kSpread(1);
/// A report holds at least this much of a cause.
constexpr std::size_t kCompared = 200;

std::mutex reported_mutex;
std::string reported;

/// What is left of a message without the step that it struck, the rank's own figures and its node's
/// verdict.
std::string gist(std::string_view message) {
  std::string words(without_verdict(message));
  std::erase_if(words, [](char letter) { return letter >= '0' && letter <= '9'; });
  constexpr std::string_view kStep = " step  failed: ";
  const std::size_t step = words.find(kStep);
  return step == std::string::npos ? words : words.substr(step + kStep.size());
}

bool launcher_knows(const std::string& cause) {
  const std::scoped_lock lock(reported_mutex);
  return !reported.empty() && reported.find(cause) != std::string::npos;
}

/// Of the processes that one parent started, only one at a time can bind this name.
bool is_taken(const Fd& claim, const std::string& cause) {
  const LocalName name(hash_of(getppid(), std::hash<std::string>()(cause)));
  return bind(claim.get(), name.generic(), name.size) != 0 && errno == EADDRINUSE;
}

}  // namespace

void note_reported(std::string_view cause) {
  const std::scoped_lock lock(reported_mutex);
  reported = gist(cause);
}

void print_failure(std::string_view program, std::string_view message) {
  const std::string cause = gist(message).substr(0, kCompared);
  if (launcher_knows(cause)) return;
  const bool has_peers = environment_value("PMIX_NAMESPACE") || environment_value("PMI_SIZE");
  const Fd claim = open_deaf_socket();
  if (has_peers && is_taken(claim, cause)) return;
  std::fputs(fmt::format("{}: {}\n", program, message).c_str(), stderr);
  if (has_peers) std::this_thread::sleep_for(kSpread);
}

}  // namespace landfall
