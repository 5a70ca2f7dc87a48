#include "launcher/hosts/protocol.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <climits>
#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "landfall/error.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr std::size_t kHeaderBytes = 1 + kLengthBytes;
constexpr std::size_t kMostFrameBytes = 16 << 20;

[[noreturn]] void reject_stream() {
  throw Error(Code::startup,
              "its messages arrive changed; --launch-with must add no terminal or labels");
}

}  // namespace

int Frame::number() const { return static_cast<int>(parse_count(text, 0, INT_MAX)); }

std::string encode(const Frame& frame) {
  std::string bytes(1, static_cast<char>(frame.kind));
  append_length(bytes, frame.text.size());
  return bytes + frame.text + '\n';  // srun holds output back until the end of a line.
}

std::optional<Frame> take_frame(std::string& bytes) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  const std::size_t size = read_length(std::string_view(bytes).substr(1));
  if (size > kMostFrameBytes) reject_stream();
  if (bytes.size() <= kHeaderBytes + size) return std::nullopt;
  if (bytes[kHeaderBytes + size] != '\n') reject_stream();
  Frame frame{static_cast<Frame::Kind>(bytes.front()), bytes.substr(kHeaderBytes, size)};
  bytes.erase(0, kHeaderBytes + size + 1);
  return frame;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostOrder, first_host, node, nodes, ranks_per_node, port, run_id,
                                   token, folder, words, environment, input_path, input_identity,
                                   wants_terminal)

std::string encode(const HostOrder& order) {
  std::string bytes;
  nlohmann::json::to_msgpack(order, bytes);
  return bytes;
}

HostOrder decode_order(std::string_view bytes) { return nlohmann::json::from_msgpack(bytes); }

std::string identify_file(int fd) {
  struct stat status {};
  if (::fstat(fd, &status) != 0 || !S_ISREG(status.st_mode)) return "";
  return fmt::format("{} {} {}.{}", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

/// Launchers that are cut off give up after the same time, so the deputy drops no checkpoint
/// sooner.
Duration parting_limit(const Settings& settings) {
  return settings.startup_timeout + 2 * settings.silence;
}

Duration AwakeClock::advance() {
  const Time now = clock_now();
  awake_ += std::min(now - last_.value_or(now), 2 * kHostBeat);
  last_ = now;
  return awake_;
}

}  // namespace landfall
