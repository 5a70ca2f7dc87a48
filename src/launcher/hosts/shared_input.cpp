#include "launcher/hosts/shared_input.hpp"

#include "launcher/hosts/pipes.hpp"

namespace landfall {
namespace {

/// What a launcher repeats of a stream, and what may be on its way there.
constexpr std::size_t kKeptBytes = std::size_t{256 + 4} << 20;

}  // namespace

std::optional<std::string> SharedInput::chunk(int node, std::size_t number) {
  if (node != 0 && !is_for_all_) return "";
  if (number < dropped_) return std::nullopt;
  if (number - dropped_ < chunks_.size()) return chunks_[number - dropped_];
  is_wanted_ = true;
  return std::nullopt;
}

int SharedInput::fd() const {
  // What is typed while the command is in the background is for the shell.
  const pid_t foreground = ::tcgetpgrp(STDIN_FILENO);
  return is_wanted_ && (foreground < 0 || foreground == ::getpgrp()) ? STDIN_FILENO : -1;
}

void SharedInput::read() {
  std::string chunk;
  const ssize_t count = read_more(STDIN_FILENO, chunk);
  if (count < 0 && errno == EAGAIN) return;
  // nohup leaves an input that is not open for reading.
  if (count < 0 && errno != EBADF) checked(count, "read the standard input");
  bytes_ += chunk.size();
  keeps_all_ &= bytes_ <= kKeptBytes;
  if (!keeps_all_) dropped_ += std::exchange(chunks_, {}).size();
  chunks_.push_back(std::move(chunk));
  is_wanted_ = false;
}

}  // namespace landfall
