#include "launcher/pmi/served_job.hpp"

#include <poll.h>
#include <sys/mman.h>

#include "bootstrap/packet.hpp"

namespace landfall {

ServedJob::ServedJob(LauncherLink link, std::string name, const std::vector<int>& node_sizes,
                     int node)
    : socket_(link.socket), board_(link.board), name_(std::move(name)), node_(node) {
  for (const int size : node_sizes) first_ranks_.push_back(ranks() + size);
}

void ServedJob::note_abort(int rank, int code) const {
  const int status = code != 0 && code % 256 == 0 ? 1 : static_cast<std::uint8_t>(code);
  tell(kMpiAbortRequest, rank, {std::to_string(status)});
}

void ServedJob::fail(const std::string& cause) const {
  tell(kReportRequest, first_rank(node_), {"", "", cause, ""});
}

std::optional<Fields> ServedJob::fence(std::string_view data) const {
  // Tells a fence from the gather of a Job, which takes the same way.
  const std::string mark = kMpiFenceRequest;
  const std::string part = pack({mark + std::string(data)});
  const Fd file(checked(::memfd_create("landfall-fence", MFD_CLOEXEC), "create shared memory"));
  for (std::string_view rest = part; !rest.empty();)
    rest.remove_prefix(checked(::write(file.get(), rest.data(), rest.size()), "store MPI's data"));
  const std::uint32_t answers = board_.answers();
  tell(kMpiFenceRequest, first_rank(node_), {}, file.get());
  Fields all;
  try {
    all = unpack(board_.await(answers));
  } catch (const Error&) {
    return std::nullopt;
  }
  for (std::string& each : all) {
    if (!each.starts_with(mark)) {
      fail("start-up failed: the ranks start Landfall and MPI in different orders");
      return std::nullopt;
    }
    each.erase(0, mark.size());
  }
  return all;
}

void ServedJob::tell(const char* kind, int rank, Fields fields, int attached) const {
  fields.insert(fields.begin(), {kind, std::to_string(rank)});
  pollfd room{socket_, POLLOUT, 0};
  while ((errno = send_packet(socket_, pack(fields), attached)) == EAGAIN) ::poll(&room, 1, -1);
  checked(-errno, "reach the launcher");
}

}  // namespace landfall
