// Feeds one input to everything that reads messages from launchers that know the token. A
// stranger's bytes reach only libsodium and OpenSSL.

#include <cstdint>
#include <cstdlib>

#include "landfall/error.hpp"
#include "launcher/rendezvous/hub.hpp"
#include "launcher/restart/attempt_agreement.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

void require(bool condition) {
  if (!condition) std::abort();
}

/// Each field is a status for launcher 0, and for a follower, of a job of three nodes and a spare.
void as_statuses(std::string_view input) try {
  using namespace std::chrono_literals;
  Time now;
  AttemptAgreement agreement({3, 1, 2, 3s, 60s}, {0, 1}, {"run"}, now);
  AttemptRules rules{3, 1, 2, 3s, 5s};
  rules.coordinators = 1;
  AttemptAgreement follower(rules, {2, 1}, {"run"}, now);
  StatusReader reader(3, 4);
  for (const std::string& field : unpack(input)) {
    if (auto status = reader.read(field)) {
      require(StatusReader(3, 4).read(encode(*status)).has_value());
      agreement.receive(*status);
      follower.receive(std::move(*status));
    }
    agreement.advance(now += 400ms);
    follower.advance(now);
  }
} catch (const Error& error) {
  require(error.code() == Code::startup);
}

void as_badge(std::string_view input) try {
  const Badge badge = decode_badge(std::string(input));
  require(!badge.run.precedes(badge.run) && decode_badge(encode(badge)).run == badge.run);
} catch (const Error& error) {
  require(error.code() == Code::startup || error.code() == Code::invalid_argument);
}

void as_packed_fields(std::string_view input) {
  try {
    require(pack(unpack(input)) == input);
  } catch (const Error& error) {
    require(error.code() == Code::startup);
  }
}

/// Each line is an event: a digit for the node, then a message's fields with '|' between.
void as_members(std::string_view input) {
  constexpr int kNodes = 3;
  Time now;
  Hub hub({.node = 0, .nodes = kNodes, .layout = "L", .timeout = std::chrono::seconds(30)}, now);
  int starts = 0;
  for (const std::string_view line : split(input, '\n')) {
    if (line.empty()) continue;
    const int node = static_cast<unsigned char>(line.front()) % kNodes;
    const auto words = split(line.substr(1), '|');
    const Fields fields(words.begin(), words.end());
    if (fields.front() == "lose" && node != 0) {
      hub.lose(node, "fuzzed");
    } else if (fields.front() == message::kJoin) {
      const int admitted = hub.admit(fields, now).node.value_or(-1);
      require(admitted == -1 || (admitted > 0 && admitted < kNodes && starts == 0));
    } else {
      hub.receive(node, fields, now);
    }
    hub.check_deadline(now += std::chrono::seconds(1));
    require(hub.deadline() > now);
    for (const Fields& sent : hub.take_broadcasts()) {
      if (sent.front() == message::kStart) require(++starts == 1);
      if (sent.front() == message::kAnswer) require(starts == 1);
    }
  }
}

}  // namespace
}  // namespace landfall

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  landfall::as_statuses(input);
  landfall::as_badge(input);
  landfall::as_packed_fields(input);
  landfall::as_members(input);
  return 0;
}
