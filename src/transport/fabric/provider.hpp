#pragma once

#include <rdma/fabric.h>

#include <memory>
#include <string_view>

#include "shm/segment.hpp"

namespace landfall {

/// libfabric, loaded at run time, and the provider and device that it has for this engine.
class Provider {
 public:
  /// Throws Error(Code::startup) that says what is missing, and what there is instead.
  explicit Provider(const EngineConfig& config);

  std::string_view name() const { return chosen_->fabric_attr->prov_name; }
  /// Whether it pins the memory that it is given.
  bool pins_memory() const { return (chosen_->domain_attr->mr_mode & FI_MR_ALLOCATED) != 0; }
  bool is_tcp() const { return name().starts_with("tcp"); }
  /// Whether endpoints may come and go in a running job. Closing one of verbs has crashed the
  /// engine, and each would pin more memory. See journal/fabric.md.
  bool allows_spares() const { return is_tcp(); }
  /// What an endpoint is opened with.
  fi_info& offer() const { return *chosen_; }
  /// Later endpoints with an IP address listen on `port`, or with 0 on any.
  void set_port(std::uint16_t port);
  fid_fabric* open_fabric() const;

  /// `error` is positive.
  static const char* describe_error(int error);
  /// Throws "cannot `action`" if `result` of a call to libfabric is an error.
  void check(long result, std::string_view action) const;

 private:
  std::unique_ptr<fi_info, void (*)(fi_info*)> offers_;
  fi_info* chosen_ = nullptr;
};

}  // namespace landfall
