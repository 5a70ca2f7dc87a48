#include "launcher/pmi/pmix_server.hpp"

#include <fmt/format.h>
#include <pmix.h>
#include <pmix_server.h>

#include <array>
#include <atomic>
#include <numeric>
#include <span>
#include <thread>

#include "base/fd.hpp"
#include "base/machine.hpp"
#include "launcher/pmi/own_user.hpp"

namespace landfall {
namespace {

// PMIx gives its callbacks no context.
const ServedJob* served = nullptr;
int launchers_listener = -1;
std::atomic<bool> is_registered = false;

void check(pmix_status_t status, const char* action) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return;
  throw Error(Code::startup, fmt::format("PMIx cannot {}: {}", action, PMIx_Error_string(status)));
}

/// A list of PMIx's keys and values.
class Facts {
 public:
  Facts() = default;
  Facts(const Facts&) = delete;
  Facts& operator=(const Facts&) = delete;
  ~Facts() {
    PMIx_Data_array_destruct(&array_);
    PMIx_Info_list_release(list_);
  }

  void add(const char* key, const void* value, pmix_data_type_t type) {
    check(PMIx_Info_list_add(list_, key, value, type), "describe the job");
  }
  void add_text(const char* key, const std::string& text) { add(key, text.c_str(), PMIX_STRING); }
  void add_count(const char* key, std::uint32_t count) { add(key, &count, PMIX_UINT32); }
  void add_rank(const char* key, pmix_rank_t rank) { add(key, &rank, PMIX_PROC_RANK); }

  /// Once, after the last add().
  pmix_data_array_t& finish() {
    check(PMIx_Info_list_convert(list_, &array_), "describe the job");
    return array_;
  }

 private:
  void* list_ = PMIx_Info_list_start();
  pmix_data_array_t array_{};
};

std::string list_ranks(int node) {
  std::vector<int> ranks(served->size_of(node));
  std::iota(ranks.begin(), ranks.end(), served->first_rank(node));
  return fmt::to_string(fmt::join(ranks, ","));
}

/// PMIx knows nodes by name, and several launchers may have one host name.
std::string name_node(int node) {
  return node == served->own_node() ? host_name() : fmt::format("landfall-node-{}", node);
}

void add_maps(Facts& facts) {
  std::vector<std::string> names;
  std::vector<std::string> ranks;
  for (int node = 0; node < served->nodes(); ++node) {
    names.push_back(name_node(node));
    ranks.push_back(list_ranks(node));
  }
  const auto add = [&](const char* key, auto compress, const std::string& list) {
    char* map = nullptr;
    check(compress(list.c_str(), &map), "describe the job");
    facts.add(key, map, PMIX_REGEX);
    std::free(map);
  };
  add(PMIX_NODE_MAP, PMIx_generate_regex, fmt::to_string(fmt::join(names, ",")));
  add(PMIX_PROC_MAP, PMIx_generate_ppn, fmt::to_string(fmt::join(ranks, ";")));
}

void register_job(const std::string& folder) {
  const int node = served->own_node();
  Facts facts;
  facts.add_text(PMIX_JOBID, served->name());
  for (const char* key : {PMIX_UNIV_SIZE, PMIX_JOB_SIZE, PMIX_MAX_PROCS, PMIX_APP_SIZE})
    facts.add_count(key, served->ranks());
  facts.add_count(PMIX_JOB_NUM_APPS, 1);
  facts.add_count(PMIX_APPNUM, 0);
  facts.add_count(PMIX_NUM_NODES, served->nodes());
  add_maps(facts);
  for (const char* key : {PMIX_LOCAL_SIZE, PMIX_NODE_SIZE})
    facts.add_count(key, served->size_of(node));
  facts.add_text(PMIX_LOCAL_PEERS, list_ranks(node));
  facts.add_rank(PMIX_LOCALLDR, served->first_rank(node));
  for (const char* key : {PMIX_TMPDIR, PMIX_NSDIR}) facts.add_text(key, folder);
  const bool yes = true;
  facts.add(PMIX_TDIR_RMCLEAN, &yes, PMIX_BOOL);

  pmix_proc_t process{};
  served->name().copy(process.nspace, PMIX_MAX_NSLEN);
  const pmix_data_array_t& all = facts.finish();
  check(
      PMIx_server_register_nspace(process.nspace, served->size_of(node),
                                  static_cast<pmix_info_t*>(all.array), all.size, nullptr, nullptr),
      "register the job");
  for (int rank = served->first_rank(node); served->is_local(rank); ++rank) {
    process.rank = rank;
    check(
        PMIx_server_register_client(&process, ::geteuid(), ::getegid(), nullptr, nullptr, nullptr),
        "register a rank");
  }
}

pmix_status_t on_init(const pmix_proc_t* process, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                      void* /*context*/) {
  served->tell(kMpiInitRequest, static_cast<int>(process->rank));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t on_finalize(const pmix_proc_t* process, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                          void* /*context*/) {
  served->tell(kMpiFinalizeRequest, static_cast<int>(process->rank));
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t on_abort(const pmix_proc_t* process, void* /*object*/, int code,
                       const char* /*message*/, pmix_proc_t* /*victims*/, std::size_t /*count*/,
                       pmix_op_cbfunc_t /*done*/, void* /*context*/) {
  // Open MPI aborts by itself when it loses a peer. The launcher must hear of that cause first.
  static const auto kLossIsKnown =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
  std::this_thread::sleep_until(kLossIsKnown);
  served->note_abort(static_cast<int>(process->rank), code);
  return PMIX_SUCCESS;
}

/// Open MPI 5 prints its errors only through the server.
void on_log(const pmix_proc_t* /*process*/, const pmix_info_t* entries, std::size_t count,
            const pmix_info_t* /*directives*/, std::size_t /*directives_count*/,
            pmix_op_cbfunc_t done, void* context) {
  for (const pmix_info_t& entry : std::span(entries, count)) {
    if (entry.value.type == PMIX_STRING) std::fputs(entry.value.data.string, stderr);
  }
  // PMIx holds a lock here that `done` needs.
  std::thread(done, PMIX_SUCCESS, context).detach();
}

pmix_status_t on_fence(const pmix_proc_t* members, std::size_t count, const pmix_info_t* /*info*/,
                       std::size_t /*infos*/, char* data, std::size_t bytes,
                       pmix_modex_cbfunc_t done, void* context) {
  if (members->rank != PMIX_RANK_WILDCARD && std::cmp_not_equal(count, served->ranks()))
    return PMIX_ERR_NOT_SUPPORTED;
  std::thread([own = std::string(data, data + bytes), done, context] {
    const auto parts = served->fence(own);
    if (!parts) return;
    auto* all = new std::string;
    for (const std::string& part : *parts) *all += part;
    done(
        PMIX_SUCCESS, all->data(), all->size(), context,
        [](void* read) { delete static_cast<std::string*>(read); }, all);
  }).detach();
  return PMIX_SUCCESS;
}

}  // namespace

void start_pmix_server(const ServedJob& job, int listener, const std::string& folder) {
  served = &job;
  launchers_listener = listener;
  // The ranks have been told these already.
  ::setenv("PMIX_MCA_gds", "hash", 1);
  ::setenv("PMIX_MCA_psec", "native", 1);
  ::setenv("PMIX_MCA_bfrops_base_default_type", "1", 1);
  static pmix_server_module_t callbacks{};
  callbacks.client_connected = on_init;
  callbacks.client_finalized = on_finalize;
  callbacks.log = on_log;
  callbacks.abort = on_abort;
  callbacks.fence_nb = on_fence;
  Facts facts;
  facts.add_text(PMIX_SERVER_NSPACE, kPmixServerName);
  facts.add_rank(PMIX_SERVER_RANK, 0);
  facts.add_text(PMIX_HOSTNAME, name_node(job.own_node()));
  facts.add_count(PMIX_NODEID, job.own_node());
  facts.add_text(PMIX_SYSTEM_TMPDIR, folder);
  const pmix_data_array_t& all = facts.finish();
  check(PMIx_server_init(&callbacks, static_cast<pmix_info_t*>(all.array), all.size), "start");
  register_job(folder);
  is_registered = true;
}

}  // namespace landfall

// PMIx cannot be handed a socket, and believes whatever user a caller claims to be. So this program
// replaces the three calls by which it listens.
#pragma GCC visibility push(default)
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

extern "C" int listen(int socket, int /*backlog*/) noexcept {
  return ::dup2(landfall::launchers_listener, socket) < 0 ? -1 : 0;
}

extern "C" int accept4(int listener, sockaddr* address, socklen_t* length, int flags) {
  if (landfall::is_registered) return landfall::accept_own_user(listener, address, length, flags);
  // PMIx would refuse a rank that it does not know yet.
  std::this_thread::sleep_for(std::chrono::microseconds(200));
  errno = EAGAIN;
  return -1;
}

extern "C" int accept(int listener, sockaddr* address, socklen_t* length) {
  return accept4(listener, address, length, 0);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility pop
