#include "checkpoint/registration.hpp"

#include <fcntl.h>
#include <link.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>
#include <fstream>
#include <span>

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

/// A file's name, and what stays when it is renamed. Its number alone may pass to a new file.
std::string describe_file(const std::string& name) {
  struct statx status {};
  if (::statx(AT_FDCWD, name.c_str(), 0, STATX_INO | STATX_BTIME, &status) < 0) return "";
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return pack(
      {name, std::to_string(hash_of(status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                                    status.stx_btime.tv_sec, status.stx_btime.tv_nsec))});
}

/// From the file, since what is loaded has changed since.
std::uint64_t hash_loaded_parts(std::span<const Elf64_Phdr> segments) {
  std::ifstream file(own_executable());
  std::string piece(std::size_t{1} << 16, '\0');
  std::uint64_t hash = 0;
  for (const auto& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    file.seekg(static_cast<std::streamoff>(segment.p_offset));
    for (std::size_t done = 0; done < segment.p_filesz; done += piece.size()) {
      const std::size_t bytes = std::min(piece.size(), segment.p_filesz - done);
      file.read(piece.data(), static_cast<std::streamsize>(bytes));
      hash = hash_text({piece.data(), bytes}, hash);
    }
  }
  return hash;
}

/// Of the notes that hold its build ID, or else of all its code and data.
std::uint64_t hash_program() {
  dl_phdr_info program{};
  const auto take_first = [](dl_phdr_info* object, std::size_t /*size*/, void* data) {
    *static_cast<dl_phdr_info*>(data) = *object;
    return 1;
  };
  ::dl_iterate_phdr(take_first, &program);
  constexpr std::string_view kTypeAndOwnerOfBuildId("\3\0\0\0GNU\0", 8);
  const std::span segments(program.dlpi_phdr, program.dlpi_phnum);
  for (const auto& segment : segments) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    const auto* start = reinterpret_cast<const char*>(program.dlpi_addr + segment.p_vaddr);
    const std::string_view notes(start, segment.p_memsz);
    if (notes.find(kTypeAndOwnerOfBuildId) != std::string_view::npos) return hash_text(notes);
  }
  return hash_loaded_parts(segments);
}

/// A copy of the program is the same, too.
std::string describe_program() {
  static const std::uint64_t contents = hash_program();
  std::error_code ignored;
  const std::string file = describe_file(std::filesystem::read_symlink("/proc/self/exe", ignored));
  return file.empty() ? "" : file + pack({std::to_string(contents)});
}

std::string describe_folder() {
  std::error_code ignored;
  return describe_file(std::filesystem::current_path(ignored));
}

std::string find_input_file() {
  std::error_code ignored;
  // A pipe has a new name in each attempt, and so has the nameless file of a here-document.
  const std::filesystem::path input =
      std::filesystem::read_symlink("/proc/thread-self/fd/0", ignored);
  return std::filesystem::is_regular_file(input, ignored) ? input : "";
}

disk::Identity describe_self() {
  constexpr std::size_t kLongestCommand = 1000;  // It is only for people to read.
  std::string command = read_own_command().substr(0, kLongestCommand);
  const std::string program = std::filesystem::path(command.c_str()).filename();
  if (!command.empty()) command.pop_back();
  std::ranges::replace(command, '\0', ' ');
  return {"", 0, program, 0, command};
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
  if (can_restart_)
    surroundings_ = pack({describe_program(), describe_folder(), describe_file(find_input_file())});
  tell(kJobFormsRequest, {});
}

Registration::Shares Registration::shares() const {
  Shares shares{command_, 0};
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
  if (has_all_ranks_) job_ = std::to_string(sums[1]);
  if (can_restart_ || !checkpoint_dir_.empty()) prepare_output();
  tell(kJobJoinedRequest, {job_, std::to_string(sums[0])});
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
