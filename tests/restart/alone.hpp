#pragma once

#include <string>
#include <vector>

#include "landfall/landfall.hpp"

/// Forms a job of one rank, whatever the launcher has.
class Alone final : public landfall::Bootstrap {
 public:
  int rank() const override { return 0; }
  int size() const override { return 1; }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    return std::vector{std::string(mine)};
  }
};
