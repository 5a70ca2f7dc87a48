// Preloaded, it answers for the drivers of virtual cards: e0 hashes only the addresses of UDP
// datagrams, and any other card their ports too.

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>

extern "C" [[gnu::visibility("default")]] int ioctl(int fd, unsigned long call, void* argument) {
  const auto* request = static_cast<ifreq*>(argument);
  auto* hashing =
      call == SIOCETHTOOL ? reinterpret_cast<ethtool_rxnfc*>(request->ifr_data) : nullptr;
  if (hashing == nullptr || hashing->cmd != ETHTOOL_GRXFH || hashing->flow_type != UDP_V4_FLOW)
    return static_cast<int>(syscall(SYS_ioctl, fd, call, argument));
  hashing->data = RXH_IP_SRC | RXH_IP_DST;
  if (std::string_view(request->ifr_name) != "e0") hashing->data |= RXH_L4_B_0_1 | RXH_L4_B_2_3;
  return 0;
}
