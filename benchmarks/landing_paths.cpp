// landing-paths: what the receiving core pays to take trains from a UDP socket into a heap.
// One thread sends four trains to itself over loopback, and then is timed receiving them. It needs
// AVX-512 and VPCLMULQDQ.
#include <fmt/format.h>
#include <immintrin.h>
#include <isa-l/crc.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <CLI/CLI.hpp>

#include "base/clock.hpp"
#include "base/copy.hpp"
#include "base/fd.hpp"
#include "base/hash.hpp"

namespace landfall {
namespace {

constexpr std::size_t kPayload = 8192;
constexpr std::size_t kDatagrams = 7;
constexpr std::size_t kTrains = 4;
constexpr std::size_t kBatch = kTrains * kDatagrams;

struct alignas(kCacheLine) Payload {
  std::array<std::uint64_t, kPayload / 8> words;
};

struct alignas(kCacheLine) Datagram {
  std::uint64_t place;
  std::uint32_t crc;
  Payload payload;
};

enum class Way {
  copy,          ///< Check in the inlet, then memcpy.
  stream,        ///< Check in the inlet, then streaming stores.
  fused,         ///< Check while copying.
  fused_stream,  ///< Check while streaming.
  direct,        ///< The kernel writes to the predicted place, and the prediction is always right.
  direct_miss,   ///< It is always wrong, so the bytes are moved.
};

std::uint32_t crc_of(const void* bytes, int size = kPayload) {
  return crc32_iscsi(static_cast<unsigned char*>(const_cast<void*>(bytes)), size, 0);
}

/// x to the power of `n`, modulo the CRC32C polynomial, with its bits reflected.
constexpr std::uint32_t power(int n) {
  std::uint32_t value = 1U << 31;
  for (; n > 0; --n) value = value >> 1 ^ ((value & 1) != 0 ? 0x82f63b78 : 0);
  return value;
}

/// Folds 256 bytes at a time into four registers, whose checksum is that of the whole.
template <bool kStreams>
[[gnu::target("avx512f,vpclmulqdq")]] std::uint32_t fused_copy(Payload& to, const Payload& from) {
  constexpr std::int64_t kLow = power(2048 + 31);
  constexpr std::int64_t kHigh = power(2048 - 33);
  const __m512i factors = _mm512_set4_epi64(kHigh, kLow, kHigh, kLow);
  const auto* source = reinterpret_cast<const __m512i*>(&from);
  auto* target = reinterpret_cast<__m512i*>(&to);
  __m512i sums[4] = {};
  for (std::size_t line = 0; line < kPayload / kCacheLine; line += 4) {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) {
      const __m512i bytes = source[line + i];
      if constexpr (kStreams) {
        _mm512_stream_si512(target + line + i, bytes);
      } else {
        target[line + i] = bytes;
      }
      sums[i] =
          _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(sums[i], factors, 0x00),
                                    _mm512_clmulepi64_epi128(sums[i], factors, 0x11), bytes, 0x96);
    }
  }
  const __m512i rest[4] = {sums[0], sums[1], sums[2], sums[3]};
  return crc_of(rest, sizeof rest);
}

class Rig {
 public:
  explicit Rig(std::size_t heap_bytes) : heap_(heap_bytes / kPayload) {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    auto* name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    checked(bind(socket_.get(), name, size), "bind");
    checked(getsockname(socket_.get(), name, &size), "read the port");
    checked(connect(socket_.get(), name, size), "connect");
    set(SOL_SOCKET, SO_RCVBUF, 4 << 20);
    set(SOL_UDP, UDP_GRO, 1);
    set(SOL_UDP, UDP_SEGMENT, sizeof(Datagram));
    Random random(1);
    for (Datagram& datagram : outgoing_) {
      for (std::uint64_t& word : datagram.payload.words) word = random.next();
    }
  }

  /// Microseconds for each block. Afterwards every block of the heap is checked.
  double measure(Way way, std::size_t batches) {
    std::vector<std::uint32_t> expected(heap_.size());
    for (std::size_t i = 0; i < heap_.size(); ++i) expected[i] = crc_of(&heap_[i]);
    Duration spent{};
    for (std::size_t batch = 0; batch < batches; ++batch) {
      send_batch();
      for (const Datagram& datagram : outgoing_) {
        expected[datagram.place] = datagram.crc;
        if (way == Way::direct_miss) expected[wrong_guess(datagram.place)] = datagram.crc;
      }
      const Time start = clock_now();
      receive_batch(way);
      spent += clock_now() - start;
    }
    for (std::size_t i = 0; i < heap_.size(); ++i) {
      if (expected[i] != crc_of(&heap_[i])) throw std::runtime_error("a block is wrong");
    }
    return std::chrono::duration<double, std::micro>(spent).count() /
           static_cast<double>(batches * kBatch);
  }

 private:
  void set(int level, int option, int value) {
    checked(setsockopt(socket_.get(), level, option, &value, sizeof value), "set an option");
  }

  /// Consecutive blocks are for different ranks, so they land far apart.
  std::size_t place_of(std::uint64_t number) const { return number * 257 % heap_.size(); }
  /// Stands for a place that the window has yet to fill.
  std::size_t wrong_guess(std::size_t place) const {
    return (place + heap_.size() / 2) % heap_.size();
  }

  void send_batch() {
    for (Datagram& datagram : outgoing_) {
      datagram.place = place_of(sent_);
      datagram.payload.words[0] = sent_++;
      datagram.crc = crc_of(&datagram.payload);
    }
    for (std::size_t i = 0; i < kBatch; i += kDatagrams) {
      checked(send(socket_.get(), &outgoing_[i], kDatagrams * sizeof(Datagram), 0), "send");
    }
  }

  void receive_batch(Way way) {
    const bool predicts = way == Way::direct || way == Way::direct_miss;
    std::array<iovec, 2 * kBatch> parts{};
    std::array<Payload*, kBatch> landed{};
    for (std::size_t i = 0; i < kBatch; ++i) {
      std::size_t guess = place_of(sent_ - kBatch + i);
      if (way == Way::direct_miss) guess = wrong_guess(guess);
      landed[i] = predicts ? &heap_[guess] : &inlets_[i].payload;
      parts[2 * i] = {&inlets_[i], kCacheLine};
      parts[2 * i + 1] = {landed[i], kPayload};
    }
    std::array<mmsghdr, kTrains> messages{};
    for (std::size_t i = 0; i < kTrains; ++i) {
      messages[i].msg_hdr.msg_iov = &parts[2 * kDatagrams * i];
      messages[i].msg_hdr.msg_iovlen = predicts ? 2 * kDatagrams : 1;
      if (!predicts) messages[i].msg_hdr.msg_iov->iov_len = kDatagrams * sizeof(Datagram);
    }
    if (recvmmsg(socket_.get(), messages.data(), kTrains, MSG_DONTWAIT, nullptr) != kTrains) {
      throw std::runtime_error("a train was lost");
    }
    for (std::size_t i = 0; i < kBatch; ++i) {
      if (land(way, heap_.at(inlets_[i].place), *landed[i]) != inlets_[i].crc) {
        throw std::runtime_error("a checksum is wrong");
      }
    }
    finish_streaming();
  }

  static std::uint32_t land(Way way, Payload& to, const Payload& from) {
    if (way == Way::fused) return fused_copy<false>(to, from);
    if (way == Way::fused_stream) return fused_copy<true>(to, from);
    const std::uint32_t crc = crc_of(&from);
    if (way == Way::copy) std::memcpy(&to, &from, kPayload);
    if (way == Way::stream || way == Way::direct_miss) {
      stream_copy(reinterpret_cast<std::byte*>(&to), bytes_of(from));
    }
    return crc;
  }

  Fd socket_{checked(socket(AF_INET, SOCK_DGRAM, 0), "open a socket")};
  std::vector<Payload> heap_;
  std::vector<Datagram> outgoing_ = std::vector<Datagram>(kBatch);
  std::vector<Datagram> inlets_ = std::vector<Datagram>(kBatch);
  std::uint64_t sent_ = 0;
};

}  // namespace
}  // namespace landfall

int main(int argc, char** argv) try {
  using enum landfall::Way;
  const std::map<std::string, landfall::Way> ways = {
      {"copy", copy},     {"stream", stream},
      {"fused", fused},   {"fused-stream", fused_stream},
      {"direct", direct}, {"direct-miss", direct_miss}};
  CLI::App app("Prints the microseconds that receiving an 8 KiB block takes.");
  std::string way;
  std::size_t heap_bytes = 64 << 20;
  std::size_t batches = 2000;
  app.add_option("WAY", way)->check(CLI::IsMember(ways))->required();
  app.add_option("--heap", heap_bytes)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(1 << 19, 1 << 30));
  app.add_option("--batches", batches)->check(CLI::Range(1, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  fmt::print("{:.3f}\n", landfall::Rig(heap_bytes).measure(ways.at(way), batches));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "landing-paths: {}\n", error.what());
  return 1;
}
