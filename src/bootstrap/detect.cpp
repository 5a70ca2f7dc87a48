#include "bootstrap/detect.hpp"

#include "bootstrap/launcher_link.hpp"
#include "settings/settings.hpp"

namespace landfall {
namespace {

class SingleRank final : public Bootstrap {
 public:
  int rank() const override { return 0; }
  int size() const override { return 1; }
  std::vector<std::string> allgather(std::string_view mine) override { return {std::string(mine)}; }
};

}  // namespace

std::unique_ptr<Bootstrap> detect_bootstrap() {
  if (const auto link = environment_value(kLinkVariable)) return make_launcher_bootstrap(*link);
  return std::make_unique<SingleRank>();
}

}  // namespace landfall
