#include "checkpoint/output_writer.hpp"

#include <fstream>
#include <mutex>
#include <set>

#include "checkpoint/flush_output.hpp"

namespace landfall {
namespace {

/// C++26 calls this native_handle().
struct Handle : std::filebuf {
  static int of(std::filebuf& buffer) {
    return buffer.is_open() ? (buffer.*&Handle::_M_file).fd() : -1;
  }
};

struct LiveStreams {
  std::mutex mutex;
  std::set<const std::ios_base*> all;
};

/// Never destroyed, since a static stream may end after the other statics.
LiveStreams& live_streams() {
  static LiveStreams& streams = *new LiveStreams;
  return streams;
}

/// copyfmt() erases a stream too, and revives it if the format was its own.
void follow_stream(std::ios_base::event event, std::ios_base& stream, int /*index*/) {
  const std::scoped_lock lock(live_streams().mutex);
  if (event == std::ios_base::erase_event) {
    live_streams().all.erase(&stream);
  } else {
    live_streams().all.insert(&stream);
  }
}

void require(bool has_worked) {
  if (!has_worked) throw std::system_error(errno != 0 ? errno : EIO, std::generic_category());
}

void require_no_loss(bool is_whole, const std::string& remedy) {
  if (is_whole) return;
  throw std::runtime_error(
      "an earlier write has failed. If the program has dealt with that, let it call " + remedy);
}

}  // namespace

OutputWriter writer_of(FILE* stream) {
  const int descriptor = ::fileno(stream);
  const auto flush = [=] {
    require(std::fflush(stream) == 0);
    require_no_loss(std::ferror(stream) == 0, "clearerr");
  };
  const auto seek = [=](std::uint64_t position) {
    require(::fseeko(stream, static_cast<off_t>(position), SEEK_SET) == 0);
  };
  const auto is_alive = [=] {
    _IO_list_lock();
    FILE* found = _IO_iter_begin();
    while (found != nullptr && found != stream) found = _IO_iter_next(found);
    const bool is_same = found != nullptr && ::fileno_unlocked(found) == descriptor;
    _IO_list_unlock();
    return is_same;
  };
  return {descriptor, flush, seek, is_alive};
}

OutputWriter writer_of(std::ostream& stream, std::filebuf& buffer) {
  const int descriptor = Handle::of(buffer);
  stream.register_callback(follow_stream, 0);
  follow_stream(std::ios_base::copyfmt_event, stream, 0);
  // These leave the stream's state alone, whose change may throw.
  const auto flush = [&] {
    require(buffer.pubsync() == 0);
    require_no_loss(!stream.bad() && (!stream.fail() || stream.eof()), "clear()");
  };
  const auto seek = [&](std::uint64_t position) {
    require(buffer.pubseekpos(static_cast<std::streamoff>(position)) != std::streampos(-1));
  };
  const auto is_alive = [&buffer, descriptor, base = static_cast<const std::ios_base*>(&stream)] {
    const std::scoped_lock lock(live_streams().mutex);
    return live_streams().all.contains(base) && Handle::of(buffer) == descriptor;
  };
  return {descriptor, flush, seek, is_alive};
}

}  // namespace landfall
