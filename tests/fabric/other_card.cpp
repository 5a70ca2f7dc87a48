// A libfabric.so.1 that passes the real one's tcp provider off as a card named $OTHER_CARD:
//
//   fussy     works only with the settings that efa and cxi need
//   refusing  answers each write with ENOSYS, as cxi does before libfabric 2.5
//   busy      never has room for a write
//   losing    takes each write, and drops it
//   slow      takes 0.3 s to connect, in the first write to each peer
#include <dlfcn.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <string_view>
#include <tuple>

namespace {

char* variable(const char* name) { return std::getenv(name); }  // NOLINT(concurrency-mt-unsafe)
bool has(const char* name, std::string_view value) {
  return variable(name) != nullptr && variable(name) == value;
}

#define REAL(name, version)            \
  reinterpret_cast<decltype(&(name))>( \
      dlvsym(dlopen(REAL_LIBFABRIC, RTLD_NOW), #name, "FABRIC_" version))

char* real_name;
fi_ops_fabric real_fabric;
fi_ops_domain real_domain;
fi_ops_rma real_rma;

/// libfabric finds its provider by this name.
template <class Call>
int under_real_name(fi_fabric_attr* fabric, Call call) {
  fabric->prov_name = real_name;
  const int result = call();
  fabric->prov_name = variable("OTHER_CARD");
  return result;
}

/// Keeps an object's table of calls in `real`, and gives it a copy that may be changed.
template <class Calls>
Calls& take_over(Calls*& calls, Calls& real) {
  static Calls own;
  own = real = *calls;
  calls = &own;
  return own;
}

bool connects_to(fi_addr_t peer) {
  thread_local std::set<fi_addr_t> connected;
  if (!has("OTHER_CARD", "slow") || !connected.insert(peer).second) return false;
  usleep(300'000);
  return true;
}

int open_endpoint(fid_domain* domain, fi_info* info, fid_ep** endpoint, void* context) {
  const int result = under_real_name(
      info->fabric_attr, [&] { return real_domain.endpoint(domain, info, endpoint, context); });
  if (result != 0) return result;
  take_over((*endpoint)->rma, real_rma).writedata = [](auto... arguments) -> ssize_t {
    if (connects_to(std::get<5>(std::tuple(arguments...)))) return -FI_EAGAIN;
    if (has("OTHER_CARD", "busy")) return -FI_EAGAIN;
    if (has("OTHER_CARD", "losing")) return 0;
    if (has("OTHER_CARD", "refusing") || !has("FI_CXI_ENABLE_WRITEDATA", "1")) return -FI_ENOSYS;
    return real_rma.writedata(arguments...);
  };
  return 0;
}

int open_domain(fid_fabric* fabric, fi_info* info, fid_domain** domain, void* context) {
  const int result = under_real_name(
      info->fabric_attr, [&] { return real_fabric.domain(fabric, info, domain, context); });
  if (result != 0) return result;
  fi_ops_domain& calls = take_over((*domain)->ops, real_domain);
  calls.endpoint = open_endpoint;
  calls.cq_open = [](auto... arguments) {
    return has("FI_EFA_ENABLE_SHM_TRANSFER", "0") ? real_domain.cq_open(arguments...) : -FI_ENOSYS;
  };
  return 0;
}

}  // namespace

int fi_fabric(fi_fabric_attr* attr, fid_fabric** fabric, void* context) {
  const int result =
      under_real_name(attr, [&] { return REAL(fi_fabric, "1.1")(attr, fabric, context); });
  if (result == 0) take_over((*fabric)->ops, real_fabric).domain = open_domain;
  return result;
}

int fi_getinfo(uint32_t version, const char* node, const char* service, uint64_t flags,
               const fi_info* hints, fi_info** info) {
  const int result = REAL(fi_getinfo, "1.3")(version, node, service, flags, hints, info);
  for (fi_info* offer = result == 0 ? *info : nullptr; offer != nullptr; offer = offer->next) {
    char*& name = offer->fabric_attr->prov_name;
    if (real_name == nullptr && std::string_view(name).starts_with("tcp")) real_name = name;
    if (real_name != nullptr && std::string_view(name) == real_name) name = variable("OTHER_CARD");
  }
  return result;
}

void fi_freeinfo(fi_info* /*info*/) {}  // Some of its names are no longer its own.
const char* fi_strerror(int errnum) { return REAL(fi_strerror, "1.0")(errnum); }
