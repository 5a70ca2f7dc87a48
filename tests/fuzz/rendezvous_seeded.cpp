// Runs the rendezvous fuzzer without libFuzzer, on seeded mixes of valid pieces and noise.

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "bootstrap/fields.hpp"
#include "launcher/restart/status.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace {

std::string packed_status(int launcher) {
  landfall::Status status;
  status.launcher = launcher;
  status.caught_up = true;
  status.history = {1, 7, 0, launcher % 3, {{1, 1, 1}, 100}};
  status.holdings = {{{1, 1, 1}, launcher % 3, {launcher % 3, (launcher + 2) % 3}}};
  if (launcher == 1) {
    landfall::AttemptPlan& plan = status.proposal.emplace();
    plan.run = 5;
    plan.ballot = 2;
    plan.tag = 9;
    plan.restarts = 1;
    plan.members = {{0, 1, 0}, {1, 0, 0}, {2, 0, 0}};
    plan.roll = landfall::first_roll({{0, 1}, {1, 2}, {2, 3}});
    plan.news.push_back('x');
  }
  return landfall::pack({landfall::encode(status)});
}

}  // namespace

int main() {
  const std::vector<std::string> lines{"1join|1|L|20s\n",
                                       "2join|2|L|1min\n",
                                       "0part|a\n",
                                       "1part|\n",
                                       "2part|ccc\n",
                                       "1lose\n",
                                       "2bye\n",
                                       "1closed|x\n",
                                       "2failed|y\n",
                                       landfall::pack({std::string(40, 'z')}),
                                       std::string(32, '\0')};
  const std::vector<std::string> statuses{packed_status(1), packed_status(2), packed_status(3)};
  std::mt19937 random(1);
  for (int run = 0; run < 6000; ++run) {
    const std::vector<std::string>& pieces = run % 2 == 0 ? lines : statuses;
    std::string input;
    for (auto count = random() % 24; count > 0; --count) input += pieces[random() % pieces.size()];
    for (auto count = random() % 4; count > 0 && !input.empty(); --count) {
      input[random() % input.size()] = static_cast<char>(random());
    }
    LLVMFuzzerTestOneInput(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  }
  return 0;
}
