// Joining and leaving.

#include "handles.hpp"

namespace landfall::c {
namespace {

class CallbackBootstrap final : public AllgathervBootstrap {
 public:
  explicit CallbackBootstrap(const lf_bootstrap& callback) : callback_(callback) {
    required(callback.allgather, "bootstrap.allgather");
  }

  int rank() const override { return callback_.rank; }
  int size() const override { return callback_.size; }

 private:
  void allgatherv(const void* mine, void* all, const int* bytes, const int* offsets) override {
    const lf_status status = callback_.allgather(callback_.context, mine, all, bytes, offsets);
    if (status == LF_OK) return;
    const lf_error& error = *lf_last_error();
    const std::string reason = error.status == status ? error.message : lf_status_name(status);
    throw Error(Code::startup, "bootstrap.allgather failed: " + reason);
  }

  lf_bootstrap callback_;
};

}  // namespace
}  // namespace landfall::c

using landfall::c::guarded;
using landfall::c::required;

lf_status lf_join(lf_job** job) {
  return guarded([&] {
    required(job, "job") = nullptr;
    *job = new lf_job();
  });
}

lf_status lf_join_with(const lf_bootstrap* bootstrap, lf_job** job) {
  return guarded([&] {
    required(job, "job") = nullptr;
    const lf_bootstrap& callback = required(bootstrap, "bootstrap");
    *job = new lf_job(std::make_unique<landfall::c::CallbackBootstrap>(callback));
  });
}

lf_status lf_leave(lf_job* job) {
  const std::unique_ptr<lf_job> owned(job);
  return guarded([&] {
    required(job, "job").plans.clear();
    job->halos.clear();
    job->job.leave();
  });
}

lf_status lf_set_name(lf_job* job, const char* name) {
  return guarded([&] { landfall::c::unwrap(job).set_name(&required(name, "name")); });
}

void lf_abort(lf_job* job, const char* reason) {
  if (job != nullptr) job->job.abort(reason != nullptr ? reason : "no reason given");
}
