// How the backend replaces MPI's functions, and still reaches them.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "loader/calls.hpp"

namespace landfall::mpi {

/// The name of an MPI function, as a template argument.
template <std::size_t size>
struct Name {
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Name(const char (&literal)[size]) { std::copy_n(literal, size, text); }

  char text[size]{};
};

struct Listed {
  std::string_view name;
  std::size_t words;
};

#define LANDFALL_LIST(name, words) Listed{#name, words},
inline constexpr std::array kCalls = {LANDFALL_MPI_CALLS(LANDFALL_LIST)};
#undef LANDFALL_LIST

/// Where kCalls has the function.
constexpr std::size_t index_of(std::string_view name) {
  return std::ranges::find(kCalls, name, &Listed::name) - kCalls.begin();
}

/// Null if the program's MPI lacks it.
void* mpi_symbol(const char* name);

/// The definition of `name` in the program's MPI, or null if that has none.
void* mpi_definition(const char* name);

/// Gives the error of a call that MPI lacks to the world's handler, and returns its code.
int refuse_missing(const char* name);

/// Calls MPI's own function. The arguments must have exactly the types of its parameters.
template <Name name, class... Arguments>
int call_mpi(Arguments... arguments) {
  static const auto kOwn = reinterpret_cast<int (*)(Arguments...)>(mpi_definition(name.text));
  return kOwn != nullptr ? kOwn(arguments...) : refuse_missing(name.text);
}

/// MPI's own function `name`, for one that its header declares.
#define LANDFALL_OWN(name) static_cast<decltype(&P##name)>(call_mpi<#name>)

using Replacement = std::pair<std::string_view, void*>;

template <Name name, class... Arguments>
Replacement replace(int (*function)(Arguments...)) {
  static_assert(kCalls.at(index_of(name.text)).words == sizeof...(Arguments));
  return {name.text, reinterpret_cast<void*>(function)};
}

/// Replaces `name` by the instance of template `function` that has its name and its parameters.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define LANDFALL_REPLACE(name, function) \
  replace<#name>(static_cast<decltype(&P##name)>(function<#name>))
// NOLINTEND(bugprone-macro-parentheses)

std::vector<Replacement> environment_calls();
std::vector<Replacement> communicator_calls();
std::vector<Replacement> collective_calls();
std::vector<Replacement> request_calls();
std::vector<Replacement> observed_calls();

}  // namespace landfall::mpi
