/* Runs the model of a plugin, and unloads that before MPI_Finalize. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  void* plugin = dlopen(argv[1], RTLD_NOW);
  void (*run_model)(int) = NULL;
  *(void**)&run_model = plugin ? dlsym(plugin, "run_model") : NULL;
  if (!run_model) return MPI_Abort(MPI_COMM_WORLD, 1);
  run_model(MPI_Comm_c2f(MPI_COMM_WORLD));
  dlclose(plugin);
  MPI_Finalize();
  puts("has finalized");
  return 0;
}
