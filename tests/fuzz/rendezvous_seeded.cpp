// Runs the rendezvous fuzzer without libFuzzer, on seeded mixes of valid pieces and noise.

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "bootstrap/fields.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

int main() {
  const std::vector<std::string> pieces{"1join|1|L|20s\n",
                                        "2join|2|L|1min\n",
                                        "0part|a\n",
                                        "1part|\n",
                                        "2part|ccc\n",
                                        "1lose\n",
                                        "2bye\n",
                                        "1closed|x\n",
                                        "2failed|y\n",
                                        "landfall rendezvous 1\n",
                                        landfall::pack({std::string(40, 'z')}),
                                        std::string(32, '\0')};
  std::mt19937 random(1);
  for (int run = 0; run < 3000; ++run) {
    std::string input;
    for (auto count = random() % 24; count > 0; --count) input += pieces[random() % pieces.size()];
    for (auto count = random() % 4; count > 0 && !input.empty(); --count) {
      input[random() % input.size()] = static_cast<char>(random());
    }
    LLVMFuzzerTestOneInput(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  }
  return 0;
}
