#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace landfall {

/// Renews the lease on a run's folder of checkpoints between its attempts, when no writer does.
class FolderKeeper {
 public:
  /// A Job of that run and attempt has asked for the folder.
  struct Use {
    std::string root;
    std::string job_name;
    std::uint64_t run = 0;
    std::uint64_t attempt = 0;
  };

  void note_use(Use use) { next_ = std::make_shared<const Use>(std::move(use)); }
  /// Keeps the last folder that was noted, until it is claimed again or this object ends.
  void keep();

 private:
  std::shared_ptr<const Use> next_;
  std::shared_ptr<const Use> kept_;
};

}  // namespace landfall
