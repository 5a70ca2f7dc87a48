#pragma once

#include <pmix.h>

#include <string_view>

namespace landfall {

/// One initialization of PMIx, which counts them. The program's MPI_Init and MPI_Finalize may come
/// before or after.
///
/// It is loaded at run time because an MPI library often brings a newer PMIx under the same soname.
/// Linking to the system's could put that one in its place, and break MPI.
class PmixLibrary {
 public:
  /// Throws Error(Code::startup) if there is no library, or no launcher answers it.
  PmixLibrary();
  PmixLibrary(const PmixLibrary&) = delete;
  PmixLibrary& operator=(const PmixLibrary&) = delete;
  ~PmixLibrary();

  /// Throws Error(Code::startup) that names `action` unless `status` is success.
  void check(pmix_status_t status, const char* action) const;

  decltype(&PMIx_Put) put;
  decltype(&PMIx_Commit) commit;
  decltype(&PMIx_Fence_nb) fence_nb;
  decltype(&PMIx_Get) get;
  decltype(&PMIx_Get_nb) get_nb;
  decltype(&PMIx_Error_string) error_string;
  pmix_proc_t self{};

 private:
  decltype(&PMIx_Finalize) finalize_;
};

/// A boolean directive that is set. PMIx's own macros would need its library at link time.
inline pmix_info_t pmix_flag(std::string_view name) {
  pmix_info_t info{};
  name.copy(info.key, PMIX_MAX_KEYLEN);
  info.value.type = PMIX_BOOL;
  info.value.data.flag = true;
  return info;
}

}  // namespace landfall
