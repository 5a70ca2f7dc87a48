// Loads a plugin as interpreters do: neither it nor its libraries join the global scope.

#include <dlfcn.h>

int main(int /*argc*/, char** argv) {
  void* plugin = dlopen(argv[1], RTLD_NOW | RTLD_LOCAL);
  if (plugin == nullptr) return 1;
  reinterpret_cast<void (*)()>(dlsym(plugin, "run"))();
}
