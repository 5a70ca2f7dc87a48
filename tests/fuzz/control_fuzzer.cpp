// Datagrams of any content reach a control thread whose ranks wait in a reduction and an exchange.

#include "collective/mismatch.hpp"
#include "datagrams.hpp"

namespace landfall::test {
namespace {

constexpr Arguments kSum{Operation::allreduce, 0, Scalar::i32, Reduction::sum, 0, 8};

VoteHeader draw_ballot(FuzzedDataProvider& input) {
  VoteHeader ballot;
  if (input.ConsumeBool()) {
    input.ConsumeData(&ballot, sizeof ballot);
  } else {
    ballot.arguments = kSum;
    ballot.arguments.operation = static_cast<Operation>(draw<std::uint8_t>(input, 15));
    ballot.voter = draw<std::int32_t>(input, 7);
    ballot.phase = static_cast<Phase>(input.ConsumeBool());
    ballot.is_last = draw<std::uint8_t>(input, 1);
  }
  ballot.id = {draw<std::uint64_t>(input, 2), 1};
  ballot.value_bytes = input.ConsumeBool() ? kSum.bytes : draw<std::uint16_t>(input, 1100);
  return ballot;
}

/// Any run of raw bytes, papers and the items of an alarm.
Message draw_payload(FuzzedDataProvider& input) {
  Message payload;
  for (int parts = input.ConsumeIntegralInRange(0, 4); parts > 0; --parts) {
    const int what = input.ConsumeIntegralInRange(0, 2);
    if (what == 0) {
      append(payload, draw_bytes(input, 20));
    } else if (what == 1) {
      const VoteHeader ballot = draw_ballot(input);
      VoteMessage{ballot, Message(std::min<std::size_t>(ballot.value_bytes, 1100))}.write(payload);
    } else {
      Cause cause{static_cast<Code>(draw(input, 9)), draw(input, 7), draw(input, 3), {}};
      cause.message.fill('x');
      payload.push_back({});
      append(payload, bytes_of(cause));
    }
  }
  return payload;
}

/// What a rank goes on to do with the answers must be safe too.
void read_answers(FakeNode& fake) {
  FakeNode::Rank& rank = fake.ranks[0];
  for (const Steps::SlotIndex index : {0, 1}) {
    const VoteHeader& decision = rank.steps.slot(index).decision;
    if (!rank.steps.is_decided(index) || decision.agreed()) continue;
    require(mismatch_error(decision, rank.world.members()).code() == Code::mismatch);
  }
  if (fake.status.ending != NodeStatus::Ending::failed) return;
  const Cause& cause = fake.status.cause;
  require(Error(cause.code, cause.message.data()).ends_job());
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(input.ConsumeIntegralInRange(0, 3), 4);
  Control control(
      fake.node, fake.uplink, [](const std::string&) {}, fake.now);
  fake.status.threads[0].halted = 1;
  for (int local = 0; local < 2; ++local) {
    fake.open_vote(local, {1, 1}, kSum, Message(kSum.bytes));
    fake.open_alltoall(local, {2, 1}, kSum.bytes);
  }
  while (input.remaining_bytes() != 0) {
    for (FakeNode::Rank& rank : fake.ranks) ++rank.queues->beat;
    const Header header = draw_header(input, fake.now);
    hand(fake, control, kControl, input, header, draw_payload(input));
  }
  read_answers(fake);
}

}  // namespace
}  // namespace landfall::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  landfall::test::fuzz({data, size});
  return 0;
}
