#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "../unit/fake_node.hpp"

namespace landfall::test {

inline void require(bool invariant) {
  if (!invariant) std::abort();
}

/// Mostly a small value, which is where the valid ones are, but any is possible.
template <class T>
T draw(FuzzedDataProvider& input, T usual_most) {
  return input.ConsumeBool() ? input.ConsumeIntegral<T>()
                             : input.ConsumeIntegralInRange<T>(0, usual_most);
}

inline Message draw_bytes(FuzzedDataProvider& input, std::size_t most) {
  return input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange<std::size_t>(0, most));
}

inline Header draw_header(FuzzedDataProvider& input, Time now) {
  return {.kind = static_cast<Kind>(draw<std::uint8_t>(input, 12)),
          .flags = input.ConsumeIntegral<std::uint8_t>(),
          .number = draw<std::uint64_t>(input, 8),
          .stamp = stamp_of(now) - draw<std::uint32_t>(input, 255),
          .address = {0, draw<std::uint64_t>(input, 2 * FakeNode::kHeapBytes),
                      draw<std::uint32_t>(input, 8), draw<std::uint16_t>(input, 1),
                      draw<std::uint16_t>(input, 255)},
          .feedback = {.next = draw<std::uint64_t>(input, 8),
                       .demand = draw<std::uint32_t>(input, 1 << 20),
                       .granted = draw<std::uint32_t>(input, 1 << 20),
                       .limits = draw<std::uint32_t>(input, 1 << 20),
                       .echo = stamp_of(now) - draw<std::uint32_t>(input, 255),
                       .flags = draw<std::uint16_t>(input, 63)}};
}

inline constexpr Arguments kSum{Operation::allreduce, 0, Scalar::i32, Reduction::sum, 0, 8};

inline void append_vote(FuzzedDataProvider& input, Message& payload) {
  VoteHeader header;
  if (input.ConsumeBool()) {
    input.ConsumeData(&header, sizeof header);
  } else {
    header.arguments = kSum;
    header.arguments.operation = static_cast<Operation>(draw<std::uint8_t>(input, 15));
    header.voter = draw<std::int32_t>(input, 7);
    header.phase = static_cast<Phase>(input.ConsumeBool());
    header.is_last = draw<std::uint8_t>(input, 1);
    header.round = draw<std::uint8_t>(input, 1);
    header.part = draw<std::uint8_t>(input, 1);
  }
  header.id = {draw<std::uint64_t>(input, 2), 1};
  header.value_bytes = input.ConsumeBool() ? kSum.bytes : draw<std::uint16_t>(input, 1100);
  VoteMessage{header, Message(std::min<std::size_t>(header.value_bytes, 1100))}.write(payload);
}

/// Hands `logic` one datagram, sealed so that it gets past the key and the checksum, and checks
/// that all it sends in reply could be sent.
template <class Logic>
void hand(FakeNode& fake, Logic& logic, int thread, FuzzedDataProvider& input, const Header& header,
          const Message& payload) {
  const int from = input.ConsumeIntegralInRange(0, fake.job.nodes);
  const bool is_raw = input.ConsumeIntegral<std::uint8_t>() == 255;
  fake.now += std::chrono::microseconds(1 << input.ConsumeIntegralInRange(0, 19));
  const Message datagram = is_raw ? payload : fake.sealed(from, thread, header, payload);
  for (const Sent& sent : fake.pass(logic, {datagram})) {
    require(sent.peer >= 0 && sent.peer < fake.job.nodes && sent.peer != fake.node.index);
    require(sent.payload.size() <= max_payload(fake.job.mtu));
  }
}

}  // namespace landfall::test
