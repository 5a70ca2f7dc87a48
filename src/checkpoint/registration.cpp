#include "checkpoint/registration.hpp"

#include <sodium.h>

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
#include "checkpoint/program_build.hpp"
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
    : own_command(hash_of(bootstrap.rank(), hash_text(read_own_command()))),
      is_first(bootstrap.rank() == 0) {
  const auto link = environment_value(kLinkVariable);
  if (!link) return;
  can_restart = environment_value(kRestartsVariable).has_value();
  try {
    rank = number_from(kRankVariable);
    ranks = number_from(kSizeVariable);
    socket = open_link(*link).socket;
  } catch (const Error& error) {
    trouble = error;  // It matters only to a Job that uses checkpoints.
    return;
  }
  has_all_ranks = bootstrap.size() == ranks;
  last_words = pack_request(kFailedJobRequest, {});
  tell(kJobFormsRequest);
}

Registration::Shares Registration::shares() const {
  const std::uint64_t build = can_restart ? hash_own_build(read_own_command()) : 0;
  Shares shares{own_command, 0, hash_of(hash_text(name_own_program()), build), 0, 0, 1};
  randombytes_buf(&shares[1], sizeof shares[1]);
  if (is_first) std::tie(shares[3], shares[4]) = std::pair(shares[2], shares[0]);
  return shares;
}

void Registration::joined(const Shares& sums) {
  const Settings settings = settings_from_environment();
  name = settings.job;
  id = sums[1];
  checkpoint_dir = settings.checkpoint_dir;
  if (!checkpoint_dir.empty()) identity = describe_self();
  identity.commands = sums[0];
  programs = sums[2];
  // So that at another size, too, it shows if only some ranks have a new program.
  first_program = hash_of(sums[3], sums[2] == sums[3] * sums[5] ? 1 : 0);
  first_command = sums[4];
  if (can_restart || !checkpoint_dir.empty()) prepare_output();
  tell(kJobJoinedRequest, {job()});
}

void Registration::left() const { tell(kJobLeftRequest, {job()}); }

void Registration::failed() const noexcept {
  if (has_launcher()) send_patiently(socket, last_words, -1);
}

void Registration::note_shortage(int lacking_rank) const {
  if (can_restart && has_all_ranks) tell(kShortageRequest, fields_of(lacking_rank));
}

int Registration::socket_for_restarts() const {
  if (!can_restart) return -1;
  if (trouble) throw Error(*trouble);
  return socket;
}

void Registration::tell(const char* kind, Fields arguments) const {
  if (has_launcher()) send_patiently(socket, pack_request(kind, std::move(arguments)), -1);
}

}  // namespace landfall
