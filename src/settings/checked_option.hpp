#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "landfall/error.hpp"

namespace landfall {

/// Adds an option whose text goes to `take`, with the option's name in front of any Error.
inline CLI::Option* add_checked(CLI::App& app, const std::string& name, const std::string& help,
                                const std::function<void(const std::string&)>& take) {
  const auto checked_take = [name, take](const std::string& text) {
    try {
      take(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return app.add_option_function<std::string>(name, checked_take, help);
}

}  // namespace landfall
