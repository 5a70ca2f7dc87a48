// Makes one collective in any of its three forms.
#pragma once

#include <dlfcn.h>
#include <mpi.h>

#include <array>

#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
#define PERSISTENT(Name) MPI_##Name##_init
#else
#include <mpi-ext.h>
#define PERSISTENT(Name) MPIX_##Name##_init
#endif

enum class Form { blocking, non_blocking, persistent };
inline constexpr std::array kForms = {Form::blocking, Form::non_blocking, Form::persistent};

/// MPI's own definition of a function, which Landfall never sees.
inline void* mpis_own(const char* name) {
  Dl_info library{};
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &library);
  return dlsym(dlopen(library.dli_fname, RTLD_LAZY | RTLD_NOLOAD), name);
}

template <class Blocking, class NonBlocking, class Persistent>
struct Collective {
  /// `arguments` end with the communicator. Gives the first status that is not MPI_SUCCESS.
  template <class... Arguments>
  int operator()(Form form, Arguments... arguments) const {
    if (form == Form::blocking) return blocking(arguments...);
    MPI_Request request = MPI_REQUEST_NULL;
    int status = form == Form::persistent ? persistent(arguments..., MPI_INFO_NULL, &request)
                                          : non_blocking(arguments..., &request);
    if (status == MPI_SUCCESS && form == Form::persistent) status = MPI_Start(&request);
    if (status == MPI_SUCCESS) status = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    return status;
  }

  /// MPI's non-blocking form, since Open MPI 4.1's MPI_Allgatherv hangs if the ranks' types differ.
  auto own() const {
    return [start = reinterpret_cast<NonBlocking>(mpis_own(name))](auto... arguments) {
      MPI_Request request = MPI_REQUEST_NULL;
      start(arguments..., &request);
      return MPI_Wait(&request, MPI_STATUS_IGNORE);
    };
  }

  const char* name;
  Blocking blocking;
  NonBlocking non_blocking;
  Persistent persistent;
};

template <class... Functions>
Collective(const char*, Functions...) -> Collective<Functions...>;

#define COLLECTIVE(Name, name) \
  (Collective{"PMPI_I" #name, MPI_##Name, MPI_I##name, PERSISTENT(Name)})
