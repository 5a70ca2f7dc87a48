#include "launcher/restart/vote_record.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/hash.hpp"
#include "launcher/own_files.hpp"

namespace landfall {
namespace {

/// Containers on one kernel may share the folder, and it may lie on a disk that outlasts a boot.
std::string prefix_of_record(int port, int launcher) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", ignored);
  return fmt::format("/dev/shm/landfall-vote-{}-{}-{}-{:016x}", ::geteuid(), port, launcher,
                     hash_text(boot + network));
}

}  // namespace

VoteRecord::VoteRecord(int port, int launcher) {
  const std::string prefix = prefix_of_record(port, launcher);
  const std::vector<std::string> records = find_own_files(prefix + '*');
  name_ = records.empty() ? prefix + "-XXXXXX" : records.front();
  Fd file(records.empty() ? ::mkostemp(name_.data(), O_CLOEXEC)
                          : ::open(name_.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  // The last holder may have removed it between the opening and the lock.
  if (!file || ::lockf(file.get(), F_TLOCK, 0) < 0 || ::fstat(file.get(), &status) < 0 ||
      status.st_uid != ::geteuid() || status.st_nlink == 0) {
    return;
  }
  if (Vote vote; ::pread(file.get(), &vote, sizeof vote, 0) == sizeof vote) vote_ = vote;
  file_ = std::move(file);
}

VoteRecord::~VoteRecord() {
  if (vote_.run == 0) remove();
}

void VoteRecord::write(const Vote& vote) {
  if (!file_ || std::exchange(vote_, vote) == vote) return;
  // An outdated record would hide an attempt from the successor.
  if (::pwrite(file_.get(), &vote, sizeof vote, 0) != sizeof vote) remove();
}

void VoteRecord::remove() {
  if (file_) ::unlink(name_.c_str());
  file_ = Fd();
}

}  // namespace landfall
