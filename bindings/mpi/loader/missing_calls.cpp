// All of this may run before any constructor has, so it uses neither the heap nor such globals.

#include "missing_calls.hpp"

#include <algorithm>
#include <atomic>

#include "base/elf_object.hpp"
#include "calls.hpp"

namespace landfall::mpi {
namespace {

#define LANDFALL_PROFILING_NAME(name, words) std::string_view("P" #name),
constexpr std::array kProfilingNames = {LANDFALL_MPI_CALLS(LANDFALL_PROFILING_NAME)};

std::atomic<bool> withdrawn = false;

bool is_this_library(const ElfObject& object) { return object.contains(&withdrawn); }

/// The first definition of `name` in another object, or 0.
std::uintptr_t defined_elsewhere(std::string_view name) {
  std::uintptr_t address = 0;
  ElfObject::for_each([&](const ElfObject& object) {
    if (address != 0 || is_this_library(object)) return;
    if (const auto* symbol = object.definition(name)) address = object.address_of(*symbol);
  });
  return address;
}

void rebind(const ElfObject& object, const ElfObject& self, std::span<std::string_view> missing) {
  object.for_each_import([&](const std::uintptr_t& word, const char* name, bool is_weak) {
    if (name[0] != 'M' && name[0] != 'P') return;
    if (std::ranges::count(missing, name) == 0) return;
    const std::uintptr_t ours = self.address_of(*self.definition(name));
    const std::uintptr_t other = defined_elsewhere(name);
    if (other == 0 && !is_weak) {
      object.overwrite(word, ours);  // It was linked with this library, and may bind lazily.
    } else if (word == ours) {
      object.overwrite(word, other);
    }
  });
}

void withdraw_from(const ElfObject& self) {
  std::array<std::string_view, 2 * kProfilingNames.size()> names;
  std::size_t count = 0;
  for (const std::string_view name : kProfilingNames) {
    if (defined_elsewhere(name) != 0 || self.definition(name) == nullptr) continue;
    names.at(count++) = name;
    names.at(count++) = name.substr(1);
  }
  const std::span missing(names.data(), count);
  ElfObject::for_each([&](const ElfObject& object) { rebind(object, self, missing); });
  // The loader passes over a symbol without a value.
  for (const std::string_view name : missing) self.overwrite(self.definition(name)->st_value, 0);
}

}  // namespace

void withdraw_calls_that_mpi_lacks() {
  if (withdrawn || defined_elsewhere("PMPI_Comm_rank") == 0 || withdrawn.exchange(true)) return;
  ElfObject::for_each([](const ElfObject& object) {
    if (is_this_library(object)) withdraw_from(object);
  });
}

}  // namespace landfall::mpi

/// Every object's start-up code calls this hook of gprof's, after relocation and before its
/// constructors. So a module that brings MPI with it, as mpi4py does, never sees the missing calls.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" LANDFALL_API void __gmon_start__() { landfall::mpi::withdraw_calls_that_mpi_lacks(); }
