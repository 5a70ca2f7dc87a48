#include "transport/fabric/open_cards.hpp"

namespace landfall {

SystemCards open_cards(const Segment& /*segment*/, std::size_t /*memory_bytes*/,
                       Time (* /*clock*/)()) {
  throw Error(Code::startup,
              "this Landfall was built without libfabric's headers, so it has no --transport "
              "fabric: install those of 1.17 or later, and build it again");
}

}  // namespace landfall
