#include "checkpoint/registration.hpp"

#include <sodium.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>

#include "base/hash.hpp"
#include "base/valgrind.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "bootstrap/launcher_ending.hpp"
#include "bootstrap/launcher_link.hpp"
#include "checkpoint/flush_output.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

int number_from(const char* variable) {
  return static_cast<int>(parse_count(environment_value(variable).value_or(""), 0, INT_MAX));
}

std::string read_own_command() {
  std::ifstream file(own_command_line());
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string name_own_program() {
  const std::string command = read_own_command();
  return std::filesystem::path(command.substr(0, command.find('\0'))).filename();
}

disk::Identity describe_self() {
  constexpr std::size_t kLongestCommand = 1000;  // It is only for people to read.
  std::string command = read_own_command().substr(0, kLongestCommand);
  if (!command.empty()) command.pop_back();
  std::ranges::replace(command, '\0', ' ');
  return {"", 0, name_own_program(), 0, command};
}

}  // namespace

Registration::Registration(const Bootstrap& bootstrap)
    : command_(hash_of(bootstrap.rank(), hash_text(read_own_command()))) {
  const auto link = environment_value(kLinkVariable);
  if (!link) return;
  can_restart_ = environment_value(kRestartsVariable).has_value();
  try {
    rank_ = number_from(kRankVariable);
    ranks_ = number_from(kSizeVariable);
    socket_ = open_link(*link).socket;
  } catch (const Error& error) {
    trouble_ = error;  // It matters only to a Job that uses checkpoints.
    return;
  }
  has_all_ranks_ = bootstrap.size() == ranks_;
  tell(kJobFormsRequest, {});
}

Registration::Shares Registration::shares() const {
  Shares shares{command_, 0, hash_text(name_own_program())};
  randombytes_buf(&shares[1], sizeof shares[1]);
  return shares;
}

void Registration::joined(const Shares& sums) {
  const Settings settings = settings_from_environment();
  name_ = settings.job;
  id_ = sums[1];
  checkpoint_dir_ = settings.checkpoint_dir;
  if (!checkpoint_dir_.empty()) identity_ = describe_self();
  identity_.commands = sums[0];
  programs_ = sums[2];
  if (has_all_ranks_) job_ = std::to_string(sums[1]);
  if (can_restart_ || !checkpoint_dir_.empty()) prepare_output();
  tell(kJobJoinedRequest, {job_});
}

Fields Registration::introduction() const {
  return {job_, name_, std::to_string(programs_), std::to_string(identity_.commands)};
}

void Registration::left() const { tell(kJobLeftRequest, {job_}); }

void Registration::note_shortage(int rank) const {
  if (can_restart_ && has_all_ranks_) tell(kShortageRequest, {std::to_string(rank)});
}

int Registration::socket() const {
  if (!can_restart_) return -1;
  if (trouble_) throw Error(*trouble_);
  return socket_;
}

void Registration::tell(const char* kind, Fields arguments) const {
  if (socket_ < 0) return;
  const std::string request = pack_request(kind, std::move(arguments));
  TEMP_FAILURE_RETRY(::send(socket_, request.data(), request.size(), MSG_NOSIGNAL));
}

}  // namespace landfall
