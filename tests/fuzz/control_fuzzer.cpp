// Datagrams of any content reach a control thread whose node has a reduction in doubt.

#include "datagrams.hpp"

namespace landfall::test {
namespace {

/// Any run of raw bytes, votes, heartbeats and the items of an alarm.
Message draw_payload(FuzzedDataProvider& input) {
  Message payload = draw_bytes(input, 8);
  if (input.ConsumeBool()) payload.clear();
  for (int parts = input.ConsumeIntegralInRange(0, 4); parts > 0; --parts) {
    const int what = input.ConsumeIntegralInRange(0, 4);
    if (what == 0) {
      append(payload, draw_bytes(input, 20));
    } else if (what == 1) {
      append_vote(input, payload);
    } else if (what == 2) {
      const auto date = [&] {
        return Time(std::chrono::milliseconds(draw<std::uint32_t>(input, 9000)));
      };
      const auto flag = [&] { return draw<std::uint8_t>(input, 1); };
      const Heartbeat::Head head{
          .sent = {date(), date(), date()},
          .sign_of_life = date(),
          .overload = {date(), date(), date(), date(), date(), date(), date(), date()},
          .first = draw<std::uint16_t>(input, 4),
          .is_hearing = flag(),
          .is_unheard = flag(),
          .marks = draw<std::uint8_t>(input, 3),
          .has_halted = flag(),
          .hears_late = flag(),
          .greets = flag(),
          .paused_since = date(),
          .paused_until = date(),
          .paused_rank = draw<std::int32_t>(input, 7),
          .overdue_vote = draw<std::uint16_t>(input, 600),
          .missed_contact = flag()};
      append(payload, bytes_of(head));
    } else if (what == 3) {
      constexpr std::size_t kSummaryBytes = 29;  // With the state of four nodes.
      Message summary = draw_bytes(input, kSummaryBytes);
      summary.insert(summary.begin(), std::byte{1});
      summary.resize(1 + kSummaryBytes);
      append(payload, summary);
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
  fake.pass_rank(0);
  if (fake.status.ending != NodeStatus::Ending::failed) return;
  const Cause& cause = fake.status.cause;
  require(Error(cause.code, cause.message.data()).ends_job());
}

void fuzz(FuzzedDataProvider input) {
  FakeNode fake(input.ConsumeIntegralInRange(0, 3), 4);
  Control control(fake.node, fake.uplink, fake.now);
  fake.status.threads[0].halted = 1;
  for (const int local : {1, 0}) {
    fake.ranks[local].open({1, 1}, kSum).start(Message(kSum.bytes), 0, fake.now);
    fake.pass_rank(local);
  }
  while (input.remaining_bytes() != 0) {
    if (input.ConsumeBool()) fake.beat();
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
